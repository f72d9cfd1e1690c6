# Trial of bounded tables, encrypted backups, multi-scans and undo holds

A model tester that wrote none of this code ran it on real processes, and judged by what clients sent and got back.
Disks were tmpfs volumes of 200 MiB to 4 GiB, which give tables of 256 KiB to about 4 MiB, except in two runs on the machine's disk. No run had a power loss.

## [Bounded tables](bounded-tables.md) and time windows

| Tried | Result |
|---|---|
| 12 runs of 2 to 5 minutes against a model of every version: overwrites, point deletes, purges with old cutoffs, loads, splits, merges, moves and damaged files. About 200 kills or full disks came between two steps of a merge. | No wrong answer in over 85 million rows. The files had no value of an erased purge. |
| Five of those began with 0.13.0 and were finalized. In at least two, nodes first went back and forth between the releases. | The same |
| Three runs of small purges in 100,000 or 400,000 rows, with a search for their keys and values | None remained. |
| Three disks filled to `DISK_FULL` in random key order, and then the oldest 8 to 30% expired, 11 times | Each was erased within its 33 s, and writes resumed. Release 0.13.0 had not erased it after 73 s. |
| The same after 0.13.0 has filled the disks: a table of 60 MiB, and 15 MiB free | Not erased, in both runs. That is [a known bug](bugs/large-shard-blocks-erasure.md), but needs no split. |

A window is always revised, so a table of 0.13.0 stayed whole for five erasure periods after `finalize`, on an empty disk. The division of oversized tables followed from that.
With a deadline of six hours, none was left after 30 s. With one of 28 s, they stayed: by reading, an erasure is then always imminent, which postpones the division.

A kill at a random time rarely met a merge. Polling for compacted bytes without a finished compaction did, once the live data exceeded the memory.

## [Encrypted backups](encrypted-backups.md)

| Tried | Result |
|---|---|
| A schedule on five nodes under load, in a directory and on SeaweedFS. One node had no keys and one a wrong one, and both were given leaderships. | The backups lagged by at most 13 s, and `status` named both nodes. |
| The documented rotation through expiry, and then a live restore and a take-over without the old key | All rows, and no plaintext. With `--keep 70s`, `verify` listed the old key for 145 s. |
| Nine kinds of damage to the marker, the head, a segment, a base and a change file | `verify` named each file, and took none for a missing key. |
| The old key removed too early, and returned | No file counted as lost. The restore stopped with the key's ID, and then finished. |
| `recover` with a wrong key | Refused until the first node had the right one |

Left as they are:

- `status` shows nothing while only an old base's key is missing, and `backup list` calls its times restorable. Only `verify` finds that.
- If the node that answers `backup list` lacks the marker's key, the error does not name that node.
- A writer that lacks its successor's key reports delayed backups, and not that it was fenced.

## [Multi-scans](multi-scan.md)

Over a million pages matched the model under those faults, and each ordered response had one timestamp. Under TLS, no form of read passed a role or `read-held`.
Two limits were missing: [the size of the remaining spans](bugs/multi-scan-exceeds-message.md), and [the rows under a rate limit](bugs/multi-scan-exhausts-rate-limit.md).

## Undo holds and detached repositories

A hold with `is_for_undo` opened only the history at its creation, and only to its owner, across a split, a merge and a restart of all nodes. A reader could neither create one nor get one by a renewal.
Revoking `read` ends its reads. Revoking only `write` and `range-delete` ends neither them nor its renewals.

Receipts were right after `recover --detach-backup`, on both sides of a take-over, and on every node after a kill of the directory's leader 30 to 90 ms into each of 16 detachments.
A restore [forgot the earlier detachments](bugs/restore-forgets-detached-repositories.md).

The crash between a log's discard and its snapshot was tried only in the store's simulated cluster: `TestCrashBetweenTheDiscardOfALogAndItsSnapshotKeepsTheVote`.
