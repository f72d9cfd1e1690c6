# During an upgrade from `128b67c`, `import` restores point-deleted rows

State: fixed

Fixed by [loading rows on the servers](../import-as-a-load.md). Nodes refuse `if_not_purged`, which old commands send, and the new command refuses old nodes.
The test is `TestImportOfAnEarlierReleaseIsRefused`. The rest of this entry describes the former import.

**Found by:** a model tester of the operator's tools.

**How it showed:** A row was exported, deleted and imported. It returned, with exit code 0, if either the command or the nodes were of `128b67c`. `b80e273` is not affected.

**Cause:** By reading, the old node ignores the field of `RequireNotDeleted`, the old command does not send it, and neither checks the other's release.

**Fix:** None attempted. The new command could refuse old nodes. The upgrade steps exclude both combinations, but nothing enforces that.

**Test:** None. It needs an executable of `128b67c`.
