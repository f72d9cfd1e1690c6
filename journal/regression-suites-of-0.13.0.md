# The reproductions of earlier bugs, run again for 0.13.0

Model-labelled. A model tester, who had written none of the fixes, started 271 of the 283 reproductions on real processes at `df0da41c`, on busy cores, with the adaptations [of 0.12.0](regression-suites-of-0.12.0.md).
None showed a regression since `6eb0c2a0`. One bug that the journal had listed as fixed still shows.

| Result of the first run | Count |
|---|---|
| Right | 259 |
| Shows a bug | 2 |
| The harness failed | 4 |
| Stopped by the tester for lack of disk space | 6 |

## Failures

| Script | Cause | Further runs |
|---|---|---|
| `leads-restarts-exhaust-ballast` | [The fix](bugs/restarts-exhaust-ballast.md) is incomplete with three full disks. A node loses 64 KiB with each start, until it cannot start or reads time out, after 14 to 20 restarts. It keeps the log segments of the purges, probably because their checkpoint does not fit; that was not traced. | Shows in 2 of 5 runs, including the first; in 1 of 4 at `6eb0c2a0`; and in 2 of 4 at `c1d94eb6`, which recorded the fix. The control passes. |
| `guards-known-batch-memory` | Nodes of 256 MiB reached 318 MiB at a load average of 250. That fits [the open bug of resent batches](bugs/resent-batch-memory.md). | Right in one rerun at a load of 107, and in one run at `6eb0c2a0` at a load of 180 |
| `outside-hung-mount-survives-detach`, `outside-unmounted-base-published` | Both wait to see a base's upload in the metrics, and saw none. Since `c63666dd` the first runs of a base are short, on a busy node probably one page each. | Right at `6eb0c2a0`. A delay of 25 s before the backup did not help. With 1,200 rows instead of 250 and 350, each is right in one run. |
| `replication-merge-revives-cached-page` | The harness panicked on an empty lookup of a shard, at a load of 270. It ignores the error of `ListShards`, which probably exceeded its timeout of 3 s. | With a retry, which was not needed again, right in 2 of 2 runs and at `6eb0c2a0`. At both commits it checks only 6 of its 12 channels, because the shards of the others merge further than it expects. |
| `clients-python-foreign-errors` | Its node did not become ready. A process of a script that the tester had stopped still ran in the same range of ports. | Right in one rerun |

Four of the six stopped scripts were right in one later run with more space: `clients-split-stalls-cluster`, `storage-first-scan-outruns-index`, `storage-overlap-read-latency` and `storage-point-delete-reclamation`.

## Right without reaching their trigger

The tenants of `guards-undo-reads-all-tenants-marks` and `guards-neighbor-marks-defeat-undo` lacked `read` and `write`, which an undo now needs, and both scripts ignored the refusals.
With those permissions they mark 50,000 and 1,000 purges, and each is right in one run. An earlier adaptation, which granted only `write`, did not suffice for the first.

The other right scripts were checked only by their last line and a search for refusals, so more may miss their trigger.
No second tester has checked the five new adaptations, and they did not run on a release that has their bugs.

## Without a result

| Reason | Scripts |
|---|---|
| Exceeded the tester's 4 GB of disk space | `replication-oversized-log-entry`, and `clients-grpc-queued-cutoff` in three attempts |
| Needs a container image | `outside-image-lacks-root-certificates` |
| Not run, because the bug is open, unfixable or outside the fault model | `clients-python-fork-unusable`, `deletion-known-bound-in-policy-receipt`, `deletion-known-counter-keeps-purged-adds`, `leads-known-result-evicted-before-retry`, `operator-known-recover-old-disk`, `outside-ballast-lost-to-reserved-blocks`, `record-known-blocked-reads`, `record-known-cutoff-timeout`, `record-known-two-reboots`, `regression-resent-batch-memory`, `replication-child-after-missed-merge-unproven` |
