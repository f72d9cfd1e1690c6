# Trial of the promises, the manual and every scenario

A model that wrote none of the code made these checks, on a shared 32-core machine with a load average of 26 to 190, and with data in memory.
**No run found a wrong answer or a lost write.** Limits on time prove little there.

## The shorter manual

The pages of [the cut](short-manual.md) were compared with the earlier ones, except `fleet.md`, `glossary.md`, `monitoring.md` and `performance.md`. No upgrade step was lost.
`TestManualIsShort` fails on the earlier pages in three ways: 38,767 words, a README of 1,531, and a cell of 127.

| Defect | Sentences that were repaired |
|---|---|
| Stronger than the product | Every shortening of a retention has a preview, but `--tuples-from` has none. Any failure of an undo exits with 4, but two exit with 9 and 2. No rerun has a later cutoff, but one with a seal does; the earlier page had that exception in its next line. |
| A lost limit | Two zones give one a majority. A drill has no backups, and its purges do not reach later restores. An undo can return an erased person. A lost table stays lost after `recover`. Unencrypted backups need an encrypted volume. A second Python call is a new write. |
| A lost promise or reason | Python's `watch` has fixed its start when it returns. What the size of a purge counts. Why a migration omits preconditions. Sessions in gRPC. |

## The audit

[It now checks](../docs/internals/audit.md) session reads, moved replicas, leaderships and overload, and searches Zstandard frames for erased values.

| Run | Writes; reads | What it reached | Violations |
|---|---|---|---|
| `-age 30m10s -duration 4m` | 143,000; 149,000 | 41 faults, 613 snapshots of tables, 864 transfers by the directory, 31,479 refusals, and 42 erased values that had been in a Zstandard frame | 16, all the auditor's |
| 3 minutes, without ageing | 203,000; 332,000 | 3,638 session reads that were staler than a latest read may be | None |
| `-large-shard -duration 2m` | 104,000 writes | 4 snapshots from a follower | None |
| `-short`, on two busy cores | 43,000 writes, in 96 s | Every required mechanism | None |

**The 16 violations** were the retries of the 16 aged writes. Their IDs were 30 minutes old, so `REQUEST_EXPIRED` was right. The auditor now accepts it for an old ID,
and a short run with `-age 10m10s` passed. The run of 30 minutes was not repeated.

One build had three injected bugs, and a short run found each. `go test ./audit` has a doctored record for each new check.

| Injected bug | Violations |
|---|---|
| A replica ignores the session's timestamp | 3,216 of 10,485 in `sessions` |
| An unknown outcome is reported as `OVERLOADED` | 1,480 of 17,848 in `overload`, and others in the checks of rows |
| A drain does nothing | 1 of 1 drains in `leaders` |

**Wrong guesses.** The first run had no move and no leadership, through two mistakes of the auditor, and only its count of checks showed that. A run now fails unless it reaches each mechanism.
A large shard alone brought no snapshot from a follower, which failed the run of 3 minutes: its values were too short, and once they were longer, balancing split it.

## A paused leader and the Go client's cutoffs

The client [asks the leader](cutoffs-through-the-leader.md) for a default cutoff. A leader was stopped 20 times, for 30 to 1,500 ms and sometimes when idle, under 100 purges a second of two shards.

| Client | Nodes | Purges | Cutoff timeouts | Latest start of a removed write after the call began: p99; maximum |
|---|---|---|---|---|
| Asks a follower | 5; 7 | 3,787; 3,770 | 0 | 3.6 and 3.8 ms; 50 and 45 ms |
| Asks the leader | 5; 7 | 3,784; 3,769 | 0 | 4.0 and 4.3 ms; 34 and 40 ms |

Every cutoff covered the writes that were acknowledged before its call. In the audit's longest run, 1 of 48 `delete-range` commands beside a paused leader timed out, with the machine's load above 100.

## The scenarios

All 50 ran with `--short`, and 47 passed, among them `fleet` and `thousand`. Then 42 ran in full with `--rate 8000 --duration 15s`, and 36 passed. No checker found a violation.
`promotion`, `large-shard`, `fleet` and `thousand` did not run in full, and `overload`, `overload-recovery` and `lagging-follower` enforced no limit on speed.

| Scenario | Failure | Cause | State |
|---|---|---|---|
| `overload`, `lagging-follower`, short | No refusal, and no lag | `--short` took 1,000 rows/s for the peak | They measure it now, and pass |
| `one-full-disk` | Replicas remained after 2 minutes, as in 0.13.0 | The node counts its ballast as free, so it kept rising above its reserve, which restarts the repair delay | The scenario counts the ballast; 6.5 s |
| `full-disk` | Space returned after 23, 19, 54 and 51 s; the limit is 20, and 0.13.0 took 8 | The disk has 2,000 bounded tables, and the injected capacity walked them for each write and each measurement | It tracks the size; 12, 9 and 9 s |
| `steady`, short | One election, in both runs | Probably the first one of the receipts' shard, which split off in each. 0.13.0 had four, and a write of 27 s against 2.4 and 7.7. | Unchanged. The full form passed in 40 s at 149,000 rows/s. |
| `noisy-tenant` | Read p99 rose 1.7 to 7 times in two runs; the limit is 2 | The normal p99 is 2.0 to 2.4 ms, against 6.5 in 0.13.0, which missed one phase. Under the noise it is 4 to 15 ms, against 8 to 14. | **Missed** |
| `slow-follower`, `overlap`, `degraded-stops` | Ratios of 1.56 and 1.71, 1.51 and 1.52; each limit is 1.5 | Not traced | **Missed,** in one run each |

With its real peak, `overload` served 76% of it, and `overload-recovery` still refused calls 2 s after its overload. Their three cores were shared, and their later peaks were 71 and 64% of the first.
These, and the misses above, need a quiet machine.

The slow `full-disk` also suggests that a purge frees no space while an earlier merge of its shard runs: a node's profile was in that merge's steps, and the space returned all at once. A large shard was not tried.

## The seeds

[Their memory](memory-of-the-seeds.md) is bounded now. Of 12,000 new seeds, 17 failed because the hold of an undo reached a shard below cluster version 7, which has been fixed.
At `870f2340`, seed 521465 also ended a committed undo as refused. A later trace showed that the job had never committed: the failed call had returned its unstored state beside its error, which gRPC would have dropped. A failed call now has no result. Another 10,000 seeds passed at `776b962c`.
