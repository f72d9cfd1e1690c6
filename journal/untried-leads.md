# Untried leads

These suspicions are neither reproduced nor refuted. They are model-labelled, and by reading unless stated. A lead becomes a [bug](bugs/README.md) once it repeats.
Paths are under `internal/`, unless they begin with `/`, the repository's root.

## Could crash, hang or break another promise

| Lead | Where |
|---|---|
| An audit at `df8c563` failed its `recovery` promise: a write from the time of an isolation was refused because its shard had evicted results. Seen in one run of two. | `shard/`, `/audit/` |
| A directory leader that loses only its RPC channel keeps leading, and no purge's state can be read. | `directory/` |
| A shard ran about 25 erasure compactions without input tables. Seen in three runs. | `store/scheduler` |
| A restore reads every change file since the base for each span, so days of changes may take far longer than an hour. | `backup/` |
| A repository without its newest change file passes `backup verify`, and restores an earlier time. Seen. | `backup/` |
| A `recover` that loses the command that opened a restored shard leaves that shard closed. | `backup/` |
| Two failures just as a follower discards its outdated tables can leave it without a snapshot. | `store/outdated_tables.go` |
| Blocked forwarded reads can fill a shard's read window, and delay its other reads. | `coordinator/` |
| After a pause under 1,000 clients, the p99 stayed 87 times the normal one in one run of three, on a contended host. | `routing/prober.go` |
| `TestEquallySlowFlushesCauseNoSeriesOfTransfers` fails on one of twelve other seeds, so leaderships can still flap on equally slow disks. | `liveness/` |
| A node that was stopped half of the time kept leading, in one run on a busy machine. | `liveness/` |
| The first step of a merge flushes, so a disk that has just filled can block its replica, as a split does. | `shard/merge.go` |
| The scrub does not check that the holes of a revised table are zero. | `lsm/revisions.go` |
| With 10,001 shards on five nodes, all were unavailable 50 s after a restart. Seen at `128b67c`, on four busy cores, and for two minutes at `b80e273`, at a load average of 120. 2,000 shards restarted in 2 s. | `store/store.go` |
| `TestDegradedNodesCostAlmostNothing`, with a link of 18 kB/s, had a write of 1.4 s against its limit of 1 s. Seen in 1 of 100 seeds, at an intermediate commit. | `simulation/latency_targets_test.go` |
| A replica that is installing a snapshot while another shard's loss is recorded starts Unproven. | `store/repair/data_loss.go` |
| A learner is cancelled and restarted in a loop, if its shard's reported size is too low. | `placement/plan.go` |
| `GetPurge` of an erased purge writes a row, so it fails while the directory takes no writes. | `purge/erasure_time.go` |
| The addresses that restarted members have given never expire. | `server/formation/member_addresses.go` |
| Names of holds and purges are shared by the cluster, so one tenant can take another's first. | `purge/holds.go` |
| A gRPC connection that stalls within a message keeps its bytes after it has lost its slot. | `server/guard/inbound.go` |
| A removal that arrives while an existing replica installs a snapshot waits for the next report. | `store/snapshot_installer.go` |
| A move that was stuck for eight minutes grew the directory to 22 MiB, and its calls timed out. Seen once. | `directory/` |
| After repeated pauses of one leader, purges of two shards get `CUTOFF_TIMEOUT` for over 1.5 s. Seen on a busy machine, also at `c2d327b`. | `coordinator/cutoff.go` |
| `demo` failed once with `CUTOFF_TIMEOUT` as it killed a leader, on an overloaded machine. In 72 further runs there it passed, and that purge took as long as at `c2d327b`. | `cli/demo.go` |
| After a slow rebuild and a change of leader, the new leader sends a second full snapshot. Seen in a simulated cluster. | `store/snapshot/sender.go` |
| After a long stall of all disks, `node drain` said that a node can be stopped while it still led. Seen once. | `directory/drain.go` |
| The skipped spans of a replica outgrow a log segment. | `store/skippedsplit` |
| Nodes of 64 MiB with 100 shards lagged and refused puts for over a minute after their faults. Seen once, at a load average of 120. | `replica/lag.go` |
| A receipt expires while a restored disk holds its rows. | `purge/retention.go` |
| The Go client counts learners when it decides to refresh addresses. | `/client/probes.go` |
| Far below the disk reserve, erasure was overdue in three runs, and two others did not repair a damaged log. Seen, without controls. | `store/diskspace` |
| Each restart renews the log's budget on a nearly full disk. | `replica/log_budget.go` |
| The rewrite of a kept log checks neither the free space nor the 4 GiB that its offsets can address. | `store/scheduler` |
| Each checkpoint allows one more rewrite that does not fit. | `lsm/reclamation.go` |
| A floor that was reserved without log budget does not become durable at a later sync, so cutoffs are refused needlessly. | `replica/floor.go` |
| Python endpoints that answer a probe, but reach no leader, hold an attempt for 10 s instead of 4 s. | `/clients/python/src/tidemark/_connection.py` |
| With `Status.IsVerified` [one sync later](bugs/stop-after-ready.md), `TestEquallySlowFlushesCauseNoSeriesOfTransfers` had five elections against its limit of four. Seen. | `store/slow_tables_test.go` |
| A hung log device goes unnoticed under a load of reads alone. | `store/scheduler` |

## Remainders without a test

| Remainder | Where |
|---|---|
| A follower that is slower than the load [receives snapshots for ever](bugs/snapshot-needs-disk-space.md). | `store/snapshot/sender.go` |
| Large kept logs, and those on a node with kept files, still [pin other shards' purged rows](bugs/kept-log-delays-erasure.md). | `store/scheduler` |
| A cross-shard purge that is in progress during a recovery can be [`given_up`](bugs/recover-named-purge-not-repeated.md) although it completed. | `purge/` |
| With fewer than three founders, one wrong clock [delays erasure](bugs/erasure-late-after-outage.md). | `liveness/median_clock.go` |
| A panic [loses the queued log records](bugs/panic-loses-log-records.md). | `cli/log_writer.go` |
| Eight chaos scenarios beside `many-clients` [missed a limit on time](results-of-0.2.0.md#chaos-scenarios), and have not been measured since the fixes. | `chaos/` |

## Not covered

| Gap | Where |
|---|---|
| The [fixes for feeds and change files after outages](backup-outages.md) have not run on 120 machines. | `backup/`, `feed/` |
| A recovery on full disks, with set-aside log segments, or in a cluster whose shards have different numbers of voters | `store/offline/` |
| Manifests that return to a shard with a large log; its test needed the recovery of a single shard. | `store/` |
| The time in which the real Go client drains its backlog after an outage, except in the full-size scenario. The simulated client has no send window. | `chaos/outage.go` |
| The exhaustive check has [no epochs, lineages or removal of a voter](bugs/rejoin-check-bounds.md). | `replica/rejoin/exhaustive_test.go` |
| The chaos scenarios with corrupt files have run only in their short forms since the fixes for volumes. | `chaos/` |
| No recovery ran with wrong clocks. | `/audit/` |
| The console under mutual TLS; `verify` and `purge wait` when their only endpoint fails | `server/`, `cli/` |
| Torn sectors on real devices, and a real snapshot of a virtual machine | `raftlog/` |
| The systemd unit and the Kubernetes manifest, under systemd and Kubernetes | `/packaging/` |
| The arguments that a bug is [unfixable](bugs/README.md) have had one further reader, a model, and no formal check. | `/journal/` |
