# The Raft library and its host

The library was later replaced by [a core of our own](raft-core.md).

## Problem

A node holds about 375 replicas, most of them nearly idle, and the whole cluster has to run in a
seeded simulation. That rules out a library that owns goroutines, timers or files.

## Options

| Library | Finding |
|---|---|
| `go.etcd.io/raft/v3` 3.7.0 | No I/O, goroutines or clock. 17 to 33 µs per entry over five replicas in a prototype. Chosen. |
| dragonboat | Multi-group, but drives its own workers and pins a 2022 Pebble. |
| hashicorp/raft | One group per instance, with goroutines per group and follower. |

## What the host does differently from the library's examples

- **`MsgVote` waits for the local fsync.** With asynchronous storage writes the library releases it
  first. A prototype reproduced the result: a candidate wins, replicates one entry, crashes, wins the
  same term again and commits another entry at that index.
- **No follower ticks.** A prototype measured 1.1 µs per tick and 8 µs per heartbeat round per group,
  which is 0.5 cores at 10,000 groups. One failure detector per node pair calls `ForgetLeader` and
  `Campaign` instead. The leader ticks only when it has no live majority, is transferring, or has not
  committed for 200 ms, so that `CheckQuorum` can end its term.
- **Appends that only carry the commit index are dropped.** They are 8 of an entry's 16 messages.
- **Reads are confirmed by the host, not by `ReadIndex`,** which broadcasts to all four followers and
  allocates per request. Lease reads in the library check no expiry, and were never an option.
- **Raft never restores a snapshot.** The receiver closes the replica, installs the checkpoint and
  opens it again. A new, a lagging and a corrupt replica then share the restart path, and there is no
  uninitialized replica that could vote and later lose its vote to a split.

## Old disks

Plain Raft with one rolled-back disk diverged in 238 of 500 seeds of a protocol model. The rejoin
marker and the all-voter recovery election had no violation in 40,000 seeds.

The first plan for process restarts let replicas with a valid witness count toward the majority of a
recovery election. Working through it gave a counterexample: C votes for X in a recovery election at
term 10 and is then rolled back. A, B and Y elect A at term 7, and C, having granted, is admitted.
Y later grants X's delayed request. X wins with three "intact" votes, while A commits with B and C.
So the witness does something simpler: when too few replicas are verified, an intact replica becomes
verified, which is the same as never having restarted. A replica without a witness still needs its
marker.
