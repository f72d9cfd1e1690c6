# `backup restore` gave wrong results on nodes of an earlier release

State: fixed

**Found by:** a model tester of the operator's tools. A model developer found the siblings.

**How it showed:** On nodes of 0.9.0, `backup restore --live --undo` restored too early a time, returned a replaced value, marked the purge and exited with 0.
`--take-over` fenced a running writer, and `--live` returned the rows of an undone purge that it did not name.

**Cause:** The command relied on fields and defaults that those nodes lack, and protobuf ignores an unknown field.

**Fix:** `Gate.CheckOption` refuses an option below its cluster version, and names the way forward. It tests that version, not the node that answers,
because each call may reach another node, and any node may be rolled back. This is everything that backups, loads and undos have gained since 0.9.0:

| Field or behaviour | Since cluster version | Below it |
|---|---|---|
| The default time of a live undo | 4 | Refused under a schedule. Without one, all releases take the base's time. |
| A live restore applies unnamed undone purges | 4 | The command lists the later purges, and refuses if there is such a one. |
| A policy's ID in a live restore | 4 | Old nodes refused it, in a mixed cluster possibly after the policy's stop. The command now names the policy's purges, as that of 0.9.0 did. |
| `observes_writer` | 4 | Refused. `--fence-running-writer` is the take-over of 0.9.0. |
| `expected_writer_state` | 6 | The command repeats the observation after its question. A refusal would have left no checked take-over on 0.10.0 and 0.11.0. |
| `allow_missing` | 6 | Refused. |
| `apply_undone`, `is_dry_run` of loads and marks | 4 | They were refused already. |
| `fence_timestamp`, `is_restore`, `policy_id` of a mark, `clips_to_loadable_keys`, `reads_ledger_state` | 4 or 5 | Sent. They add checks that the caller does not choose, so a refusal would end every load and undo. |
| `--drill` | | It is no field: the request is that of 0.9.0 without `--take-over`. |

A cluster restore by nodes of 0.9.0 still exempts every undone purge, as that release documents: no call lists the ledger's marks.
Nodes before 0.12.0 still fence a writer that returns after the last observation.

**Test:** `TestLiveRestoreAtClusterVersion3`, `TestTakeOverByNodesThatCannotObserveTheWriter` and `TestTakeOverByNodesThatIgnoreTheWriterState` in `internal/compatibility`
run the real releases, and failed before the fix. In the reproduction, the undo is now refused and marks nothing, and with `--at` it returns the right rows.

**Cost:** One `GetRoutes` for each checked option, and one after a take-over's question. Below cluster version 4, the refusals also apply if every node is upgraded, and a live restore lists the span's later purges.
Below 6, a take-over without `--yes` watches the writer twice, for up to 14 s each. No format changes.
