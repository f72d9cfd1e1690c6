# Trial of undo jobs, restored tables, consolidation and direct reads

A model tester that wrote none of the code ran one to six nodes as processes, on one busy machine. Most scenarios ran once, with a history of 10 to 40 s.
It found no lost row, no returned row, no false `erased` and no wrong answer. It found [one regression](bugs/rate-limit-fails-undo-command.md), which is fixed, and confirmed the fix.
The job that holds the history for a killed `import --undo` looked harmless to cancel, so `undo list` now shows until when it does.

## Method

A script kept each key's value and origin from what it had sent, and compared an export with them. Each tenant's values began with its own random bytes.
After `erased`, the script searched every file of every node for the purged tenants' bytes. The same search found those of a live tenant.
A rate limit or an unreachable repository kept an undo in its state `loading` for as long as a fault needed.

## What held on real processes

| Mechanism | Fault | Result |
|---|---|---|
| [Undo](undo-job.md) of a purge, of a policy, and from a repository | The command was killed. Then came later purges, a point delete, a put, a seal, splits, merges, and kills of all nodes and of the directory's leaders, for longer than the history. | Exactly the expected rows returned, also in a restore of the backup. The later purge waited for the hold, and left no file. |
| | Eight policies that were older than the history, with up to three commands for each; four kills of all nodes after the preparation | Every row of the 207 `undone` purges returned. No hold remained. |
| | Eight kills of the command and its node, or of all nodes, in the state `stopping policies` | Each policy stopped. The 20 purges that followed the commands' start were marked too, and their rows returned. |
| | Revocation, a new grant, a rerun by another user, `undo cancel`, SIGINT | As documented |
| | Full disks on all nodes for 45 s; `recover` without two nodes | The job finished by itself. |
| | The loading node was paused until the job had ended, and later point deletes had left the history | No row returned, despite `--allow-lost-deletes`. One run cannot show that for every point of the pause. |
| | A slow `import --undo` with kills of leaders, and then of the command | A rerun beyond the history loaded the rest, without the deleted rows. |
| | Either command line on a half-upgraded cluster; a finalization during an undo; the command line of 0.13.0 at cluster version 7 | All rows returned. |
| | Seals, 20,000 keys, 4 MiB values, `--all`, no rows | The exit codes and final counts of 0.13.0 |
| [Restored tables](restored-tables.md), from backups of 0.13.0 and an encrypted one | While tables were staged: an old disk, a pause, kills of the directory's leader and of all nodes, and requests for splits and moves | Equal rows and replicas, and no staged table left. A restore of the restored cluster's backup was equal too. |
| | Purges before the restore, right after it, and with an old cutoff; a policy; a precondition | No purged value was in any file. Reads and feeds before the restore were refused, except under its legal hold. |
| | Staged tables of two of five nodes were overwritten, truncated or deleted | The builder repeated the rows, or the replica was rebuilt. The rows were equal without two other nodes. |
| | One or all disks full; `recover` or a finalization during it | It finished with equal rows. |
| [Consolidation](consolidation.md) of 120 shards of 0.13.0 into 52 | A kill of one or two nodes about every 5 s, with checked load, purges, undos, a feed and a schedule | No violation in 32,252 writes and 39,583 reads. The feed's copy and a restore were equal. A seal across shards stayed. |
| | A legal hold, an import job, and an undo that 0.13.0 had left unfinished | The held rows stayed readable, the job applied its deletes, and a rerun finished the undo. |
| [Direct reads](direct-reads.md) and early reads | Continuous eviction of the page cache on a disk, with erasure, splits, merges, pauses and restarts | No violation in 171,116 checked reads, with over 70,000 rounds of direct reads. The other scenarios mostly ran on a tmpfs, which has none. |

## What remains awkward

- `status` does not warn of an undo that cannot continue. One log line and `undo list` name it, and it raises the erasure lag.
- A leader change repeats up to eight shards of an undo from their start. Under a rate limit, with a kill every 5 s, the cursor did not advance in 20 s.
- With a rate limit of 4,000 rows/s over eight shards, the count that precedes an undo timed out, as in 0.13.0. It changed nothing.

The old undo was not run under these kills, so there are no rates of failure to compare: it ends with its command. No power failure was simulated.
