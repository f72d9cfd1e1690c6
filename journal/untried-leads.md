# Untried leads

These suspicions are neither reproduced nor refuted. They are model-labelled, and by reading unless stated. A lead becomes a [bug](bugs/README.md) once it repeats.
Paths are under `internal/`, unless they begin with `/`, the repository's root.

## Could lose data, keep purged data or answer wrongly

| Lead | Where |
|---|---|
| One checked record had a count of 19 instead of 18. A load that the record did not observe probably explains it, but that is not proved. | `load/` |
| A split by size inside a large held, purged span during a restore can leave a purged key as a bound. | `backup/` |
| If a copy of a cluster appends to the repository first, the original is fenced for good. | `backup/` |
| A recovery can give up a kept purge, if a log has no checkpoint. It errs towards a needless `given_up`. | `recovery/log_report.go` |
| A merge's source is erased before a quorum of the target has a checkpoint, beside voters of 0.9.0. | `store/replaced_shards.go` |
| With `allow_lost_deletes`, a delayed attempt of a load can store a row that was reported as deleted. | `load/` |
| A default read can have a write that a get on its home shard, outside the read, briefly lacks. | `coordinator/suspended_read.go` |
| Old disks that have served can make `recover` skip its watch of the repository, and freeze the running cluster. | `recovery/backup.go` |
| A split before a receipt's release can leave its name in the wrong shard. | `shard/` |
| `--live --undo --allow-stale` does not check the stale spans' own times against rollbacks. With over 20 of them, it can mark purges whose rows do not return. | `backup/` |
| A lossy recovery can revert `--receipt-retention`, lose the first `backup schedule`, and drop the ledger's seals. | `backup/successor.go` |
| A change file that is damaged in place, or a lost file of a base, causes no new base. Only `backup verify` finds it. | `backup/` |
| A hold's release during a merge restores an earlier watermark, which might return erased receipts to `committed`. | `merge/` |
| One manual bound inside a purge outlived `erased`. Seen once. | `merge/boundary.go` |
| `Attachment.cleared` copies the lagging spans until the next expiry pass, so it can keep a merged bound for 10 minutes. | `backup/` |
| The repository's record of a take-over has the bounds of stale spans until it expires, and a restored cluster keeps `source.span`. | `backup/` |
| If a shard serves on old disks under a working directory and nobody runs `recover`, its lost purge becomes `erased`. The shard's log gaps could show that. | `purge/receipt` |
| A backup file from an unreported step backwards can expire early, until its shard reaches the directory. | `backup/expirer.go` |
| A retention search that spans a merge uses the clock steps from before it, without the source's logged offsets. | `purge/retention` |
| A row that is written just after a suspension of most of its voters can expire early. | `purge/clockhistory` |
| A replica that lagged while a logged clock offset existed, and then leads without the directory, may lack that step. | `purge/clockhistory` |
| Without a schedule, a `backup create` that repeats faster than a base restarts it each time, so none may complete. | `backup/base_planner.go` |
| An undo beside an unavailable shard counted its returned row as `superseded`. Seen twice; probably a repeated load. | `load/` |
| A shard that was unavailable long before a `recover` stops `knownThrough`, so no healthy span would continue its change files. | `backup/successor.go` |
| The receipts that the ledger withholds for an unavailable shard count towards the limit of `ListNewReceipts`, and could keep out later ones. | `backup/` |
| With three old disks, a shard that was split off after the copies has none after `recover`, although its parent's replicas had its older rows. Seen four times. | `recovery/` |
| After a recovery, live segments hold discarded logs and then their removal. Damage between the two could restore such a log. | `raftlog/` |
| A latest scan after `watch` from an explicit timestamp can be below that timestamp. The manual says to scan at it. | `feed/` |
| Later writes are not ordered after a policy's timestamp, and `createSeal` does not wait for a feed's start. | `/clients/` |
| A cutoff can equal the highest logged timestamp, so `import --exported-at now` could tie with a stored row. | `coordinator/cutoff.go` |
| After `--allow-missing`, a legal hold over the missing span lists its whole history, but reads no row, and the plan prints no `Shortened hold`. Seen once. | `backup/` |
| A merge at cluster version 5 drops the source's unlogged gaps, so a restore can mix the histories of its old disks. | `shard/log_gap_spans.go` |
| An undo within 2 s of another uses the cached check of the ledger, so it can mark its purge in an outage. Seen once. | `backup/receipts.go` |
| The GC threshold passed the change files within 12 s of an outage's end, instead of 60 s. Seen twice, with balancing. | `store/scheduler/backup_wait.go` |
| Bases ignore a shard's unlogged gaps, and a repeated `SetClusterVersion` may mark a resolved purge as unresolved. | `shard/log_gaps.go` |
| Later writes can join a logged offset without a clock and leave it unchanged, so a node may not import it again. It needs over 32 boots, or no boot ID. | `purge/clockhistory` |
| `recover` deletes the entries that follow an absent segment of a shard without a copy, which needs an absent table too. | `store/repair` |
| With over 20 stale spans, a restore may mark a policy's earlier purges. An earlier purge across a stale span may be only partly undone. | `backup/undone_purges.go` |
| A newer, wider purge beyond the history may hide the rows of a purge that an undo has marked. | `cli/importer/undo.go` |
| With clocks that are ahead, a lost run of change files may pass the end of its log gap. | `backup/repository/log_gaps.go` |
| The export of a started copy of the disks has the original's cluster ID, so its import skips the deletions since the copy. | `cli/importer/timeline.go` |
| After a lossy `recover` during an import, the count for `--skip-rows` can include given-up rows. | `cli/import.go` |
| A held restore does not clip its tombstones, so their bounds reach a neighbor's logs. | `coordinator/backup.go` |
| A cluster restore by nodes of 0.9.0 exempts every undone purge, and ignores a newer repository's take-overs and log gaps. | `backup/` |
| A drill that `recover` restarts copies a hold that its source has created since. | `backup/` |
| A cross-shard write that stays pending through an outage commits with an old timestamp, from which retention ages its rows. | `coordinator/` |
| A split's child or a snapshot's receiver at cluster version 5 may lack the unlogged gaps. | `shard/log_gaps.go` |
| A receipt of several MiB can expire in parts. | `purge/receipt/publisher.go` |
| When the two wrong clocks change from one pair of nodes to another, timestamps went 60 s ahead. Seen once. | `liveness/median_clock.go` |
| A base can starve if the ledger's appends fail every few minutes, if one upload outlasts every term, or without a schedule below 10 KiB/s. | `backup/base_pacing.go` |
| With `--job`, one hold of `import --undo` below the GC threshold skips the holds of the remaining spans. | `cli/importer/file_undo.go` |
| A file of the repository outside `bases/` kept a purged key 30 s beyond `--keep`. Seen once, and not identified. | `backup/` |
| Nodes of 0.10.0 pass the gate of a checked take-over, but lack `CheckWriterHistory`. Those of 0.9.0 resolve a purge's name to its last run only. | `cli/backup_restore.go` |

## Could crash, hang or break another promise

| Lead | Where |
|---|---|
| An audit at `df8c563` failed its `recovery` promise: a write from the time of an isolation was refused because its shard had evicted results. Seen in one run of two. | `shard/`, `/audit/` |
| A directory leader that loses only its RPC channel keeps leading, and no purge's state can be read. | `directory/` |
| A shard ran about 25 erasure compactions without input tables. Seen in three runs. | `store/scheduler` |
| Two failures just as a follower discards its outdated tables can leave it without a snapshot. | `store/outdated_tables.go` |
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
| The Go client counts learners when it decides to refresh addresses. | `/client/probes.go` |
| Far below the disk reserve, erasure was overdue in three runs, and two others did not repair a damaged log. Seen, without controls. | `store/diskspace` |
| Each restart renews the log's budget on a nearly full disk. | `replica/log_budget.go` |
| The rewrite of a kept log checks neither the free space nor the 4 GiB that its offsets can address. | `store/scheduler` |
| Each checkpoint allows one more rewrite that does not fit. | `lsm/reclamation.go` |
| A floor that was reserved without log budget does not become durable at a later sync, so cutoffs are refused needlessly. | `replica/floor.go` |
| Python endpoints that answer a probe, but reach no leader, hold an attempt for 10 s instead of 4 s. | `/clients/python/src/tidemark/_connection.py` |
| With `Status.IsVerified` [one sync later](bugs/stop-after-ready.md), `TestEquallySlowFlushesCauseNoSeriesOfTransfers` had five elections against its limit of four. Seen. | `store/slow_tables_test.go` |
| A hung log device goes unnoticed under a load of reads alone. | `store/scheduler` |
| A paused node that the directory's leader does not watch delayed `backup create` by 51 s. Seen once. | `backup/` |
| With three lasting cut links, erasure stayed overdue on purged bounds, and `verify` ran for over 90 s. Seen. | `directory/purged_bounds.go` |
| After two lost disks, a cut link between two other voters and a restart of one of those, a shard waited and `status` advised `recover`. Seen once. | `replica/rejoin/` |
| In a partition of four and three nodes, neither side serves the feed of a shard whose majority is on the smaller side. | `feed/service.go` |
| While a wide parent lags, a node refuses the snapshots of all its children. | `store/shard_list.go` |
| A checkpoint during each slow load of the catalog restarts a take-over. | `backup/` |
| With `--every` below about 70 s, the restorable period can be seconds too short. | `backup/` |
| A hung write to a `file://` repository blocks that node's change files until it returns, or the repository is detached. | `backup/` |
| After deletions in a full repository, `backup list` overstates and `backup verify` fails, until later passes. | `backup/` |
| In an unattached repository of 0.9.0, an expired stream that no checkpoint has makes a restore need `--at`. | `backup/repository` |
| With shards of 2 MiB and a deadline of 36 s, the erasure lag [reached 40 s](size-and-age.md). Seen before the fix for purged bounds. | `store/scheduler` |
| Nodes of 256 MiB reached 338 MiB while an overloaded machine stalled. Seen before 0.1.0. | `server/` |
| After two voters resumed from a pause, a shard had [no leader for 7 to 34 s](audit.md). Seen in 2 of 56 trials, before the present elections. | `replica/` |
| One first scan of overlapping purges after a restart was [74 times slower](size-and-age.md). The cause that was fixed is unproven. | `tombstone/` |
| As two of five nodes failed or returned at 70% of the peak, writes [waited over 4 s](results-of-0.9.0.md). Seen in one run, on busy cores. | `chaos/` |
| On [120 machines](fleet-of-0.8.0.md), purges with a quorum got `CUTOFF_TIMEOUT`: seven with a zone cut off, and two without a fault. Seen. | `coordinator/cutoff.go` |
| On those machines, a zone's loss delayed writes by up to 5.6 s, and one write took 6.2 s without a fault. Seen. | `routing/` |
| A load job's splits bypass the memory limit of splits, and need no `hold` permission. | `replica/split_memory.go` |
| After two failed appends in a row, expired files are deleted without a segment, so `backup verify` fails briefly. | `backup/` |
| Before `upgrade finalize`, an expired stream can briefly return to the catalog. | `backup/repository` |
| `TidemarkRetentionOverdue` fired for 1 to 4 s after some outages of a majority, with right clocks. Seen. | `purge/retention` |
| A node that reached no voter of the directory or of a merge's target kept the source for all 10 s of a simulation. Seen, not traced. | `store/replaced_shards.go` |
| A frozen source that a node keeps answers without the merged shard's route. | `store/replaced_shards.go` |
| `GetRoutes` fails on a node without a cluster record or replicas, and the CLI probes with it. | `server/` |
| A gRPC retry got `REQUEST_EXPIRED` because "other values are stored". Seen once, not traced. | `shard/` |
| While `recover finish` stays refused, no garbage is collected, and the tombstones' memory grows. | `purge/hold` |
| `TestShardCountFollowsTheData` did not finish within minutes. Seen once, with one stack sample in the harness. | `simulation/` |
| A prepared write whose home shard is lost for good blocks its keys in the intact shards for ever. `retention list` fails across that shard. | `coordinator/` |
| Ten seconds after a shard loses its quorum, queued reads suspend a healthy shard once, for the documented 2 s. Seen three times. | `coordinator/suspension_queue.go` |
| With 6 s of delay on a third of all uploads, one handover in 200 s still moved the directory, which restarts a base. Seen once. | `backup/write_monitor.go` |
| With 50,000 range deletes over 6,000,000 rows and 4 ms for each read, a promotion took 10.5 s in release 0.10.0. Seen once. | `lsm/visibility_indexer.go` |
| A take-over of a full repository cannot append its fence, so the restore stays closed. | `backup/` |
| With two to four cut links and backups, loads stalled for up to 18 s, and undos for 24 s. Seen. | `backup/` |
| `backup verify` ran for over 150 s at `--backup-rate 1KiB` after faults. Seen once. | `backup/` |
| `shard split --timeout 5s` had not returned after 120 s, during merges, kills and pauses. Seen once. | `cli/` |
| `export --resume` of a complete file does not release its hold. | `cli/export_hold.go` |
| A user with several spans in one shard gets no temporary job, so its import is refused once it outlasts `--history`. | `cli/importer/temporary_job.go` |
| A suspension of the directory's voters, while other nodes run, delays all retention by its length. | `purge/clockhistory` |
| The estimate of results counts 216 bytes for an active client that may have 12 KiB. | `shard/active_clients.go` |
| A restore's budget is for one request. Concurrent live restores, its range deletes, and files of 32 MiB are outside `--memory`. | `backup/` |
| `TestSparseScansMatchReferenceMap` misses its coverage on seeds 18 and 33. Seen. | `lsm/` |
| The visibility index omits spans with over 1,024 hidden rows, or 64 further live ones, for each tombstone. | `lsm/` |
| A `count` by a user with only `read` exits with 6 once it outlasts `--history`. Seen. | `cli/` |
| Exports and undos exit with 3 if the node that creates their hold stops, and do not retry on another. Seen. | `cli/renewed_hold.go` |
| Tenants can fill the 64 KiB of load jobs, which have no reserve. | `purge/hold/load_jobs.go` |
| Placement ignores drained nodes, so a move after two drains can give one shard both. | `placement/` |
| An ordered multi-get of 1,000 keys of 8 KiB sends about 16 MB of bounds in one message. | `coordinator/suspension_queue.go` |
| A leader that cannot search raises `TidemarkRetentionOverdue` only a period after its election. | `purge/retention` |
| `TestUnavailableShardOfReceiptsDelaysNoBase` fails on one of ten other seeds: each new leader of the directory first waits 20 s. Seen. | `backup/ledger_writer.go` |
| A live restore of an unavailable span prints nothing for 10 minutes. An outage after an undo's marks prints only `context deadline exceeded`. | `cli/` |
| A lost shard's log without a checkpoint, or above the write buffer's size, is never rewritten, so it pins later segments. | `store/scheduler` |
| A repository that hangs without an error ends an undo's check at `--timeout`, with a message that blames the directory. | `backup/receipts.go` |
| A shard whose survey always takes over 2 s stays deferred while other bases are due. | `backup/dispatcher.go` |
| If the listing of an expired stream fails, a reader whose checkpoint lacks that stream may report missing files. | `backup/` |
| A feed's large row may never get its turn while a shard without a quorum holds `resolved` back. | `feed/memory.go` |
| `EDQUOT` matches no check for a full disk. | `store/diskspace` |
| With the bound after a lost shard stuck, a later purge was erased in 35 s, against a deadline of 20 s. Seen once. | `directory/purged_bounds.go` |
| `flushLargestBuffers` and `enforceEntryBudget` visit every shard for each checkpoint while their budget is exceeded. | `store/scheduler` |
| A tenant's undo prints "has no hold" although it then creates its holds. Seen. | `cli/purge_undo.go` |
| `backup detach` leaves a base's hold for up to ten minutes, which delayed an erasure. Seen once. | `backup/` |
| A starting node's reports name a span for each replica, and reach the limit of a message at 4,096 replicas with bounds of 8 KiB. | `store/scheduler/watermarks.go` |
| A follower that was paused during a purge may wait too long for change files if it leads just after an outage. | `store/scheduler/backup_wait.go` |
| Three nodes were unavailable 60 s after a restart, and the first `init` of a node said `already belongs to cluster`. Each seen once, on saturated cores. | `server/` |
| A snapshot's tombstones and metadata reach the manifest without a check of the reservations, and a full follower's manifest grows by about 50 bytes for each restart. | `store/diskspace` |
| A large batch is charged to a rate limit for each attempt. | `access/` |
| asyncio's `wait_for_erasure` raises `OverloadedError` while its 64 threads are busy. | `/clients/python` |
| The console prints a policy's ID as a purge's name, but its search does not look that up. | `server/console` |
| `import --job` excludes the `--exported-at` that a predecessor's late export needs. | `cli/import.go` |
| The merge of a purged bound copies up to 8 MiB of seals and results into the reserve, and a follower below its reservations logs its chunks. | `merge/target.go` |
| The rewrite of a held shard's shared tables has no check of space, and a large erasure in progress may delay other shards' merges of tables. | `lsm/compaction.go` |
| A follower whose repository calls stall may be chosen again for each run of its shard, at about 90 s each. | `backup/dispatcher.go` |
| With five full disks, a large purge got no response within 5 s, instead of `DISK_FULL`. Seen in process, in 3 of 16 settings. | `store/` |

## Remainders without a test

| Remainder | Where |
|---|---|
| A follower that is slower than the load [receives snapshots for ever](bugs/snapshot-needs-disk-space.md). | `store/snapshot/sender.go` |
| Large kept logs, and those on a node with kept files, still [pin other shards' purged rows](bugs/kept-log-delays-erasure.md). | `store/scheduler` |
| A cross-shard purge that is in progress during a recovery can be [`given_up`](bugs/recover-named-purge-not-repeated.md) although it completed. | `purge/` |
| With fewer than three founders, one wrong clock [delays erasure](bugs/erasure-late-after-outage.md). | `liveness/median_clock.go` |
| A panic [loses the queued log records](bugs/panic-loses-log-records.md). | `cli/log_writer.go` |
| Eight chaos scenarios beside `many-clients` [missed a limit on time](results-of-0.2.0.md#chaos-scenarios), and have not been measured since the fixes. | `chaos/` |
| A successor [shows purges as `undone`](bugs/recovery-undoes-erased-purges.md) that a shard has evicted from its list. No row returns. | `purge/` |
| In the engine alone, a scan of overlapping purges is [up to 30 times slower](visibility-index.md) than a plain one of a few microseconds. | `tombstone/` |
| A raw `RestoreSpan` call [marks a purge whose rows are all sealed](bugs/live-undo-marks-sealed-purge.md), and a live undo marks that of a span without rows. | `backup/` |
| Loads of earlier clients and raw gRPC callers [have no fence](bugs/delayed-load-after-seal.md). | `load/` |

## Not covered

| Gap | Where |
|---|---|
| The [fixes for feeds and change files after outages](backup-outages.md) have not run on 120 machines, where change files paused for 70 s and a feed for 25 s. | `backup/`, `feed/` |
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
| An undo of given-up runs by name with `import` or `purge undo`, and the fence of undo marks after the receipts' shard has split | `cli/`, `purge/` |
| Continued restores with holds, undone policies, expiry, or a recovery during the restore | `backup/` |
| A node without its repository during drains, moves, upgrades and hung S3 calls | `backup/` |
| Repositories with the wrong states that 0.9.0 can leave, above all after `--keep` was lengthened | `backup/repository` |
| Reruns of purges by key with large batches, or across a split or a finalization | `shard/` |
| The random seeds do not search the disks for erased keys; only scripted tests do. How often retention moves bounds is not measured. | `simulation/` |
| A base that needs a hold while a shard is unavailable; the fence of undo marks under TLS | `backup/`, `purge/` |
| A resumed virtual machine whose peers are down; wrong clocks with one replica, two nodes or a take-over | `purge/clockhistory` |
| The gates of cluster version 4 have no rows in `gateChecks`. | `compatibility/` |
| The full-size chaos scenarios have not run since release 0.9.0. | `chaos/` |
| The fix for a [repeated seal](bugs/seal-reserve-never-refunded.md) was only read by a second model. Steps of the clocks run only in the simulation. | `purge/`, `replica/` |
| `TestNoCutoffCoversAYoungRow` has no uptime readings, and no random seed undoes the purge of a counter. | `purge/clockhistory`, `simulation/` |
| A rebooted voter that reports before the others, with logged clock offsets of five boots. It delayed a row in one seed of eleven. | `simulation/` |
| The conformance suite has no concurrent calls. The clients' own suites test bursts, queues and the start of feeds. | `/clients/conformance` |
