# Trial of the baseline, the routes and the checker's sample

A model tester that wrote none of this code read it, and aimed faults at real processes on one overloaded machine. Each scenario ran once, unless a count is given.
No acknowledged row was lost, and no read was wrong.

## [One baseline](one-baseline.md), on real processes

| Scenario | Result |
|---|---|
| Real 0.6.0 and 0.9.0, 301 shards, two of five nodes down, five kills in the first 2.4 s of a start | Version 6 and equal rows. `finalize` waits for the absent nodes. |
| The same with 0.1.0 | **No shard serves.** Formats 1 and 2 have always needed every voter for [a comparison](bugs/known-foreign-file.md), but the manual said that absent nodes delay nothing. It now names the exception. |
| 0.9.0 on three disks filled to the last block | Raised. A count, a purge, the finalization and `verify` succeed. |
| 0.11.0 with a backup schedule, upgraded to 0.13.0 without a finalization | One new node exits with the remedy, and returns to 0.11.0. After the raise the repository has one period, and restores the right rows. |
| A node whose record supports version 6 returns to that cluster with 0.11.0 | The handshake accepts it, and it exits at the first entry of version 6. It then rejoins with 0.13.0. |
| `recover` on mixed 0.13.0 and 0.14.0 nodes, with either release's command, and on unraised data of 0.9.0 | The successor has version 6 and all rows. |
| Founding, joins and a wiped disk in a mixed cluster | All succeed. |
| Twelve nodes with TLS: upgrade by kills, rollback of six, and finalization, each during a pre-split, under checked loads of both releases | No failed call and no violation. Every node refuses a revoked user. |

## Routes, on real processes

| Scenario | Result |
|---|---|
| `status` during pre-splits on nine healthy nodes | **10 of 931 answers said "no quorum".** The tail of a shard that split during the polls kept its parent's old voters. Since the fix, 0 of 572. Release 0.13.0 said "no leader yet" in 33 of 326. |
| `status` at once after pausing or killing a leader and a follower, and after five kills among 20 nodes | Every answer had exactly the number of shards without a quorum. |
| 20 nodes with TLS, 7,000 shards, twice: the directory's leader is killed in the pre-split, and a role is revoked. A leaf returns with an old disk and another from a pause, while a parent is paused. | Neither serves the revoked user. Both serve `admin` within 4 s. Clients of both releases scan equal rows. |
| A purge of a shard bound there, with a node paused for 25 s | 33 files had the key, and none at `erased`. One run missed its deadline of 40 s by under 1 s, and its receipt said so. |
| A node misses a pre-split of 4,500 shards, and is the only endpoint while the directory has no quorum | It answers the same keys as a current node. |
| A restricted user varies `near_key`, `span` and `max_route_count` among 3,000 hidden bounds | No hidden bound shows, and the answer does not depend on the hidden key. |

The feed was always fast enough, so no run showed a node's lookup at the directory. Its cost remains untested on real processes.

## The checker's sample

It invents no violation: only the feeding goroutine lowers the limit, and the batch with the first later read carries the smaller sample.

It can miss more. A stalled checker looks like a busy one, so the sample halves every 5 s of the stall and never grows again. The rows that wait for the dropped tenants are not checked.
With the checker's process paused for 40 s of a 50 s run at 2,000 rows/s, the run ended with 7 of 2,000 tenants and 6,765 checked reads. Release 0.13.0 kept 1,009 and 26,863.
Both exit with 0, so read `checked_tenant_count` after a run on a starved machine. One batch now shrinks the sample by at most a factor of eight, and its end by two more. `TestStalledCheckerGetsASmallerSampleAndNoFalseViolation` checks that.

## The replaced tests

- `TestShardOnUnfinalizedDisksContinuesNoLostWritesWithoutTheDirectory` rightly expects a refusal: a cluster that begins at version 6 gives the same one.
  It matched any message with `--allow-stale`, and had lost its variant with an unreadable ledger. Both are repaired.
- The simulation's tests of unfinalized shards passed when the raise logged no gaps, because the scheduler logs them a moment later. `TestVersionEntryLogsTheEarlierGapsAndTheOneThatItEnds` in `shard` fails then.
- `TestAbandonedMergeOfAPurgedBoundIsRepeatedSoon` fails without its fix. It checks the bound's removal, and leaves the receipt's deadline to the seeds.
- The lead about change files without the directory did not reproduce: the period grew with setup delays of 0 to 12 s, from versions 5 and 6.
