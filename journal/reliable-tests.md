# Tests that pass on a busy machine

## Problem

CI failed now and then without a bug in the product. `go test ./...` runs clusters beside simulations, and many tests took a default cutoff,
which must be fixed within 250 ms. Meanwhile the short chaos scenarios enforced none of their other limits on time. CI took 21 minutes on 32 cores.

## Options

| Option | Result |
|---|---|
| Repeat a cutoff if slow syncs explain its timeout | Used before, and removed. It ignored CPU starvation: `erasure` failed on two cores. |
| Run one cluster at a time, on an idle machine | Rejected. The scenarios take 190 s in sequence and 25 s together, and a user's `go test ./...` would still fail. |
| Drive the Go client against simulated nodes | Not built. Its goroutines and map order make each run a new seed, so rare tails would fail by chance. |
| **Limits in virtual time; only correctness on real processes** | Chosen. |

The 250 ms are split: in the simulation, any healthy node must answer within 200 ms, and under `testing/synctest` the real client must reach one within 50 ms.
The simulated client already shares package `routing` with the real one, but not its send window. Longest cutoff of 20 seeds, in virtual ms:

| No fault; clock skew; kill | Stalled or slow disk; two kills | Pause; isolation; two such nodes | 20% loss |
|---|---|---|---|
| 13 | 23 | 123 | 144 |

Twelve [mutants](../experiments/mutants/README.md) that are slow but correct each fail one of those tests. Virtual time has no CPU cost, so
the limits on promotion, overlapping tombstones and throughput stay with the full scenarios and the benchmarks.

## What was found

The harshest condition was two cores, shared with 60 processes that spin for 1.5 s of every 4.3 s. It delayed timers by 1.5 to 3.4 s.
Four processes that spin all the time found nothing.

| Test | Found by | Cause |
|---|---|---|
| `demo` | Reading | Its checker assumed 250 ms, whatever `--cutoff-timeout` was. |
| `TestGoldenClusters` | An overlay of package `time` that adds 1,900 days | It expected a hold to expire by the date, but the nodes must also run for its duration. It would have failed seven days after an archive's creation. |
| `TestCorrectDatabasePassesTwice` | Starvation | A busy checker drops tenants. |
| `outage`, with the race detector | Starvation | Latency counts from the schedule, so it grows for ever on a machine below the offered rate. |
| `checkpoint`, with the race detector | All steps at once on 11 busy cores | Reading every replica took longer than its history of 10 s. A hold now covers that read. |
| `promotion` | Earlier failures | An election during the setup repeated it, up to five times. A hook now drops the other nodes' vote requests. |
| `TestMultiGetEnforcesItsLimits`, with the race detector | Starvation | Leaders changed faster than 16 MiB arrived, and the Go client moved each read after 150 ms: 221 moves in one run. It took 168 s alone, and failed after 300 s beside other packages. A read now doubles that delay from its third move on, and three runs alone took 38 to 50 s. |
| `TestLocalClusterLifecycle` | Reading | Garbage collection ended the reservations of its ports, which another test could take while the nodes were stopped. |
| The StatefulSet's pods | Reading | Their ports were free between the choice and the start. |

Moving the clusters to a tmpfs first weakened them. A tmpfs reports no alignment for direct I/O, so their logs used buffered writes, which complete
without the event loop. Every test of `recover` passed, while a node on a disk exited as soon as the recovery wrote to its log. Test nodes now use direct
writes on a tmpfs too, and `TestClientFollowsEachRecoveryWithoutResendingItsOpenCalls` then failed with that bug.

Most sleeps of the scenarios remain, as the least duration of a fault. A wait for a count alone would end early, because a backlog completes in a burst.
A phase under load now also waits for 100 acknowledged rows, so a slow machine cannot make it vacuous.

A first test of the erasure deadline used the short scenario's 12 s, with 4 s of history, and 5 of 60 purges missed it by up to 0.9 s.
The manual requires 15 s between the two. With the full scenario's 24 s, the longest took 21.6 s.

## Tails of the simulated limits

A commit's result is fixed, but a change of replicated code shifts the three seeds of each timed test. One shift exceeded 1 s with a slow disk and a slow link.
In two traced seeds, a candidate with an older log won its PreVote through the slow disk, and timed out before that vote arrived. The voter with the longest log
yielded to it for up to three terms.

| Terms in which it yields | Longest write of 600 seeds, ms | Over 1 s, in 900 runs of three pairs of faults |
|---|---|---|
| 3 | 1,082 | 7 |
| 1 | 999 | 7 |
| **0** | 912 | 4 |

With syncs of up to 2 s on one voter, the longest of 40 failovers fell from 1,436 to 136 ms. These tails remain, and are not traced (`-timed-seeds` shows them):

| Fault | Limit | Seeds above it | Worst |
|---|---|---|---|
| One kill | 100 ms | 1 of 60 | 468 ms |
| Two nodes with stops | 1 s | 1 of 60 | 1.31 s |
| Loss, with delay or loss on a second node | 1 s | 4 of 600 | 1.15 s; 1.25 s on an earlier commit |
| The same | p99 of 1.5 times normal | 10 of 600 | 1.9 times |
| A slow link and a slow disk | The same | 7 of 300 | 24 times |
| Two slow links; two delays | The same | 1 of 60 each | 20 times; 1.5 times |

## A reserved port that was in use

A node failed once with `address already in use` on a reserved port, during a scheduler delay of 200 ms. The check that a port is free listens on it briefly. A process that
another test forks at that moment inherits the listener until its `exec`. A loop of checks beside forks reproduced that in 10 of 10 runs, and in none of 25 once the check held `syscall.ForkLock`.
It later failed once even so, at the process's first fork; the guess is that Go's probe for pidfd support forks without that lock. The check now only binds, which blocks no later
bind with `SO_REUSEADDR`, and passed 300 of 300 fresh processes.

## The first call after a recovery

`three-corrupt-disks` failed once on two cores. Its first read after `recover` assumed that the idle client had already reconnected and met the successor. Otherwise that read
fails with `ErrClusterReplaced`, as documented. It and `old-disk` now permit that one error, and still check the value of every read that succeeds.

## A disk that refilled too slowly

`full-disk` failed once under the race detector, with 41 of 128 MiB free after its wait of two minutes. The log and compactions release space after the first refusal,
and the wait made one put of 256 KiB for each run of `status`, so its outcome depended on that command's speed. It now fills the disks again before each run.

## Races found by repetition

Whole packages passed several times on a busy machine. Repeating the newest tests alone, tens to hundreds of times, exposed most of these:

| Test | Failures | Cause |
|---|---|---|
| `TestCutoffDoesNotWaitBehindPages`; the scenarios `checkpoint` and `grow` | About 1 in 6 for the first, with the race detector; then 0 of 500 | The client started its connection for cutoffs without that connection's mutex. It also recorded a large response only after the callbacks. |
| `TestHealthWatchFollowsReadiness` | Once. `TestStartedNodeServesEveryNewConnection` reproduces it in 3 of 24 runs; then 0 of 24 | `/readyz` reported the start while the startup server still accepted gRPC connections. |
| `promotion` | 3 of 24 | The checkpoint of a shard's first GC threshold flushed the write buffers that the scenario was filling. The new budgets for entries and state were wrong guesses. |
| `TestManyRequestsAreDecodedInPartsAndAllAnswered` | Once, with the race detector | Its 12,289 requests queued for over a second, so the scheduler refused them. Stream tests in real time now run without that delay policy. |
