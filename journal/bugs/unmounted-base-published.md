# A base that a node writes under an absent mount is published

State: fixed

**Found by:** a model tester of the operating environment.

**How it showed:** One node lost its mount during a run. `backup create` succeeded, the restore failed at a missing file, and the rows stayed on that
node's own disk.

**Cause:** The marker was checked once for up to 16 files, and each write created all missing directories.

**Fix:** Each call of the directory store opens the repository's root, finds the marker through that handle, and works only through it. Only the
creation of the marker creates the root. Checking the marker after a write was rejected, because the rows would be on the local disk by then.

**Test:** `TestAbsentMountFailsEveryCallAndGetsNoFile` in `internal/backup/objectstore`.

**Cost:** One `open` and one `lstat` for each call; not measured. A symbolic link within the repository may no longer lead out of it.
