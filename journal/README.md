# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. Entries describe the code
at the time of the decision, and a later entry can replace an earlier one. [Each bug](#bugs) has an entry too. The [manual](../README.md#manual) describes the current product.

## Range deletes and cutoffs

- [Two timestamps per tombstone](two-timestamps-per-tombstone.md)
- [An index of tombstones instead of fragments](tombstone-index.md)
- [The default cutoff comes from a majority](cutoff-from-a-majority.md)
- [Fixing a default cutoff](cutoff-fence.md)
- [Bounding callers' timestamps](future-timestamps.md)
- [When a cross-shard commit becomes visible](commit-visibility.md)

## Purges and erasure

- [Receipts, names and limits without the directory on the data path](purge-receipts.md)
- [Named purges and request identity](named-purges.md)
- [Ordering an import against purges](import-and-purges.md)
- [Import as a client of the servers' load](import-as-a-load.md)
- [The servers load rows, and a row keeps its origin](load.md)
- [The size of a purge](purge-size-estimates.md)
- [Late copies of a value and the erasure report](late-copies-and-erasure.md)
- [Holds and per-span watermarks](holds-and-span-watermarks.md)
- [Searching and expiring many receipts](receipt-search.md)
- [Deduplication results and tombstones in memory](sealed-results.md)
- [Erasure that rewrites only garbage](selective-erasure.md)
- [Seals](seals.md)
- [Fences against delayed changes](fences.md)
- [Required fences and claims](required-fences-and-claims.md)
- [Receipts of point deletes](receipts-of-point-deletes.md)

## Replication and elections

- [The Raft library and its host](raft-host.md)
- [A Raft core of our own](raft-core.md)
- [Two prompt followers, and followers that apply in batches](prompt-followers.md)
- [A follower that is slower than the load](lagging-followers.md)
- [A returning node stalled the cluster](catch-up-bursts.md)
- [One election schedule](elections.md)
- [The wait after a leader fails](failover-time.md)
- [One failure detector per pair of nodes](failure-detector.md)
- [Degraded nodes](degraded-nodes.md)
- [Relays around a failed link](relays.md)

## Restarts, old disks and splits

- [One protocol for restarts and old disks](rejoin.md)
- [A replica that knows that it lost data](known-data-loss.md)
- [A data directory that has run on another machine](moved-directories.md)
- [A removed replica is never created again](removed-replicas.md)
- [A replica must not skip a split that it has logged](skipped-splits.md)
- [A span leaves its parent only once a quorum holds the child](pending-splits.md)
- [Refuse at the component that would do the damage](failed-applies-and-delayed-moves.md)
- [A recovery founds a successor](recovery-successors.md)
- [Cancelling a recovery](recovery-cancellation.md)
- [Formation with emptied or crashed founders](formation.md)
- [The replication factor is fixed when a cluster is created](replication-factor.md)

## Reads

- [Who serves a latest read](latest-reads.md)
- [Confirming leadership per node, and reading on the loop](per-node-confirmation.md)
- [Reads that wait for prepared writes](reads-and-prepared-writes.md)
- [Reads behind deletes](reads-behind-deletes.md)
- [A cache of repeated scans](page-cache.md)
- [Cold reads and fan-in](cold-reads.md)
- [Multi-get, counts and usage](multi-get-and-usage.md)

## Storage

- [Loaded versions in storage](loaded-versions.md)
- [The shared log](shared-log.md)
- [Asynchronous direct writes of the log](direct-log-writes.md)
- [Compressing log entries](entry-compression.md)
- [A write buffer that is indexed on demand](write-buffer.md)
- [One tree per shard, or one Pebble database per node](per-shard-trees.md)
- [A table format instead of Pebble's sstable](table-format.md)
- [Compaction on every replica, or shipping the leader's tables](table-shipping.md)
- [Table writes and log syncs on one disk](table-writes-and-log-syncs.md)
- [Old files and blocks that pass for current ones](file-identity.md)
- [Reading tables that nothing else reads](scrubbing.md)
- [Freeing the space of deleted rows](space-reclamation.md)
- [Slow and full disks](slow-and-full-disks.md)
- [An index that fits in memory](table-index.md)
- [Keeping hot blocks through background work](cache-retention.md)

## The server process

- [The server process: one port, formation, status](server-process.md)
- [Wake-ups, pacing and processors](event-loop.md)
- [Packets per node, and an interval that follows the load](packets.md)
- [Keeping a node within its memory](memory-limit.md)
- [Starved nodes](starved-nodes.md)
- [Latency after an overload](overload-recovery.md)
- [Revocation](revocation.md)
- [Which request path reaches the speed targets](request-path.md)
- [The profile after the rebuild of the request path](request-path-profile.md)
- [Budgets that add up on small nodes](small-node-memory.md)

## Clients

- [The client's batching, failover and memory](client.md)
- [Clients follow a cluster's successor](client-successors.md)
- [From the socket to the engine](client-stream.md)
- [Route probes](route-probes.md)
- [The Python client](python-client.md)

## Placement and large clusters

- [The directory's change feed](change-feed.md)
- [Copysets, and how shards reach them](copyset-placement.md)
- [Splits and leadership transfers](leader-balancing.md)
- [Why 900 machines never settled](fleet-convergence.md)

## Tests and reviews

- [The checker](checker.md)
- [What the simulation found](simulation.md)
- [Simulation invariants and profiles](simulation-invariants.md)
- [What long seed runs found](long-seed-runs.md)
- [Injected bugs](injected-bugs.md)
- [Real-process scenarios](chaos-scenarios.md)
- [An auditor that shares nothing with the system](audit.md)
- [Review of deletion semantics](deletion-review.md)
- [Review of the durability and identity fixes](durability-review.md)
- [Tests that pass on a busy machine](reliable-tests.md)
- [Test results of release 0.1.0](results-of-0.1.0.md)
- [Review of replication and the cutoff fence](replication-review.md)
- [Contradictions in the manual](contradictions.md)
- [Untried leads](untried-leads.md)

## Measurements

- [The baseline](baseline.md)
- [What the bug fixes cost together](cost-of-the-fixes.md)
- [Operating points, and PostgreSQL as the peer](operating-points.md)
- [Choosing the loads for the comparison with etcd](etcd-comparison.md)
- [What real machines revealed](real-machines.md)
- [Release 0.1.0 on many machines](fleet-of-0.1.0.md)

## Bugs

| Bug | State |
|---|---|
| [A shard stays unavailable after its only node accepts the loss of a table](bug-accepted-loss-dead-shard.md) | open |
| [An unfinished cross-shard write keeps its purged values while a shard has no quorum](bug-acknowledged-value-stays.md) | open |
| [One unflushed live row keeps a purge from freeing a nearly full disk](bug-buffered-row-blocks-reclamation.md) | open |
| [A shard whose three replicas found corruption after a split stays unavailable while its child serves](bug-corrupt-parent-blocks-recover.md) | fixed |
| [Cutoffs wait behind the large multi-gets of their connection](bug-cutoff-behind-large-reads.md) | open |
| [Erasure misses its deadline after an outage of all nodes that ends before it](bug-erasure-late-after-outage.md) | open |
| [A hold that is created on a full disk keeps purges of other rows from freeing it](bug-hold-blocks-full-disk.md) | open |
| [A backup loaded with `--overwrite` before an import's undo keeps purged rows](bug-backup-overwrite-before-undo.md) | fixed |
| [A backup brought back the rows that an import had undone](bug-backup-restores-undone-rows.md) | fixed |
| [Rows survived a purge during their import](bug-import-concurrent-purge.md) | fixed |
| [An import counts a restored copy as present, and another import then deletes it](bug-import-skips-restored-copy.md) | fixed |
| [An import counted rows as present that another import then undid](bug-import-skips-undone-rows.md) | fixed |
| [A third node is refused by a follower with two addresses in `--join`](bug-join-refused.md) | fixed |
| [A node that lost its manifest does not rebuild a replica that fits on its disk](bug-kept-log-blocks-rebuild.md) | open |
| [With 1,000 clients, a pause of 1 s is followed by seconds of high latency](bug-known-pause-recovery.md) | open |
| [The two largest chaos scenarios have not passed](bug-large-scenarios-unproven.md) | open |
| [Two old disks serve if one is a copy of the first learner](bug-learner-copy-votes.md) | fixed |
| [The copy that a moved sole node left behind serves after its cluster has grown](bug-left-behind-copy-serves.md) | fixed |
| [`local start` times out after an upgrade and a reboot if the shards had not grown](bug-local-long-list.md) | fixed |
| [Behind 100,000 tombstones, a first scan and scans at varying timestamps are over 10 times slower](bug-overlap-read-latency.md) | open |
| [A tenant with many shards makes other tenants' exports fail](bug-permits-per-shard-overload.md) | open |
| [Point deletes of a few large rows free no space](bug-point-delete-reclamation.md) | open |
| [After a power loss, a shard waits for a voter that a given-up move has erased](bug-power-loss-waits-for-erased-voter.md) | fixed |
| [Several endpoints that are cut off from their peers use up a Python call's timeout](bug-python-isolated-endpoints.md) | open |
| [During an upgrade from `128b67c`, `import` restores point-deleted rows](bug-mixed-import-restores-deleted.md) | fixed |
| [`import --overwrite` restores a point-deleted row if its key was written again](bug-overwrite-restores-deleted.md) | fixed |
| [The Python client reports a named purge as refused although its name keeps the cutoff](bug-python-refusal-keeps-claim.md) | fixed |
| [An election on slow disks sometimes takes longer than its syncs explain](bug-slow-disk-election.md) | open |
| [Followers that fell behind on full disks cannot take part in a failover](bug-spent-followers-block-failover.md) | open |
| [A node that missed a split and returns with a nearly full disk does not apply the purge that would free it](bug-split-blocks-full-follower.md) | open |
| [A shard's bound keeps the key of an erased row](bug-split-key-outlives-erasure.md) | open |
| [A node that cannot reach the directory enforces old roles without a time limit](bug-stale-roles-without-directory.md) | fixed |
| [A node cannot start on a disk without a free byte](bug-start-needs-free-space.md) | open |
| [Many tenants that exhaust their quotas block the holds of other tenants](bug-tenants-fill-holds.md) | open |
| [Two old disks and a founder that missed a growth serve as a cluster of three](bug-three-founders-serve.md) | fixed |
| [A dead node that never held a replica delays every receipt](bug-unrelated-failure-delays-erasure.md) | open |
| [A bad sector under a read, a snapshot or a precondition stops the node](bug-bad-sector-exit.md) | partly fixed |
| [The checker can miss a lost row, and does not check failed preconditions](bug-checker-unknown-outcomes.md) | partly fixed |
| [Clocks that stay ahead on most nodes shorten the history for good](bug-clock-step-shortens-history.md) | outside the fault model |
| [A purge among very compressible rows frees no space](bug-compressible-rows-hide-garbage.md) | partly fixed |
| [A split's child kept its corrupt parent from recovering](bug-corrupt-child-blocks-recover.md) | fixed |
| [Disks from when a cluster had one or two nodes served again after it had grown](bug-former-sole-voter-serves.md) | fixed |
| [Many forwarded reads of large rows exceed the memory limit](bug-forwarded-read-memory.md) | partly fixed |
| [A latest scan of several shards fails while a majority's disks take no log entries](bug-full-disk-first-page.md) | partly fixed |
| [Erasure ignored a stopped node whose registration a recovery had given up](bug-given-up-registration-ignored.md) | fixed |
| [Import restores rows whose deletion left no trace in the cluster](bug-import-restores-deleted-rows.md) | partly fixed |
| [A shard stayed in the joint configuration of a finished move, and recover did not help](bug-joint-configuration-stall.md) | fixed |
| [The rebuild of a corrupt replica kept purged rows of other shards past the erasure deadline](bug-kept-log-delays-erasure.md) | partly fixed |
| [The copy of a large kept log exceeds `--memory`, and delays the writes of other shards](bug-kept-log-rewrite-memory.md) | partly fixed |
| [The largest cross-shard batch of small keys takes a node beyond its memory](bug-known-batch-memory.md) | partly fixed |
| [A node served the log of another cluster](bug-known-foreign-file.md) | partly fixed |
| [Cross-shard calls stall while some links of a node stay cut](bug-known-partial-partition.md) | partly fixed |
| [A latest scan has the later of two puts and lacks the earlier](bug-known-scan-order.md) | partly fixed |
| [Range tombstones take a node far beyond its memory](bug-known-tombstone-memory.md) | partly fixed |
| [Three restored disks went unnoticed](bug-old-backup-undetected.md) | outside the fault model |
| [The old limits of purges applied after a crash](bug-old-limits-after-crash.md) | fixed |
| [A forked Python process cannot use a client](bug-python-fork-unusable.md) | partly fixed |
| [After a recovery of the directory, a rerun removed newer rows](bug-recovered-directory-loses-names.md) | partly fixed |
| [Replicas of two recoveries that did not know each other waited for the operator](bug-recovery-conflict-unresolved.md) | fixed |
| [The exhaustive check of rejoin omits some paths](bug-rejoin-check-bounds.md) | partly fixed |
| [A machine that is restored with its memory passes for a paused one](bug-restored-machine-memory.md) | outside the fault model |
| [A purge of large rows with many versions passed the size limit](bug-size-limit-overwritten-rows.md) | fixed |
| [Equally slow tables make leaderships and `status` flap](bug-slow-tables-flapping.md) | partly fixed |
| [A snapshot needs disk space](bug-snapshot-needs-disk-space.md) | partly fixed |
| [A client that stalls within a large message delays every other large message by a second](bug-stalled-message-delay.md) | partly fixed |
| [One timestamp ahead of the clocks ends the ordering of a client's later writes](bug-timestamp-ahead-hides-others.md) | fixed |
| [An import's undo gave a finished import's rows new timestamps](bug-undo-renews-finished-rows.md) | fixed |
| [A live row that an import's undo restores survives a purge with an earlier cutoff](bug-undo-renews-restored-rows.md) | fixed |
| [A request without a fence can still take effect after its caller has gone](bug-unfenced-sealed-purge.md) | fixed |
| [Reads of a healthy shard fail while the home shard of a write across both has no quorum](bug-known-blocked-reads.md) | unfixable |
| [Purges fail with CUTOFF_TIMEOUT during a pause that puts outlast](bug-known-cutoff-timeout.md) | unfixable |
| [`recover` with an old disk loses acknowledged writes](bug-known-recover-old-disk.md) | outside the fault model |
| [One dead node and two reboots stop a shard, although four nodes run](bug-known-two-reboots.md) | unfixable |
| [With an old client, a named purge with an unknown outcome loses its cutoff](bug-old-client-loses-cutoff.md) | fixed |
| [The name of a purge of release 0.1.0 keeps a hash of erased values](bug-old-name-keeps-value-hash.md) | fixed |
| [Nodes that `recover` excludes keep serving while they are partitioned](bug-recovery-partitioned-history.md) | unfixable |
| [A request ID that is reused for another home shard applies again](bug-reused-request-id.md) | outside the fault model |
| [Removing a purge's temporary seal unseals a tenant that was offboarded meanwhile](bug-seal-removal-unseals-tenant.md) | fixed |
| [A receipt stays erased while a restored disk that never reported holds the rows](bug-unreported-restored-disk.md) | unfixable |
| [An abandoned purge with a seal removed the rows written since](bug-abandoned-sealed-purge.md) | fixed |
| [A named purge that was refused after an abort kept its name and cutoff](bug-aborted-purge-keeps-name.md) | fixed |
| [A file that was absent for one start erased the intact log](bug-absent-file-erases-log.md) | fixed |
| [An advertised address kept a trailing carriage return](bug-advertise-whitespace.md) | fixed |
| [After `recover`, the rerun of a half-lost purge answered "Already run" if its receipt was lost too](bug-already-run-after-partial-loss.md) | fixed |
| [No alert preceded the expiry of an authority](bug-authority-expiry-metric.md) | fixed |
| [A blocked standard error stopped the node](bug-blocked-standard-error.md) | fixed |
| [A hold or administration call took effect after its caller's revocation](bug-call-after-revocation.md) | fixed |
| [Close did not end calls on holds, seals and receipts](bug-calls-after-close.md) | fixed |
| [Reads that reached their deadline leaked the response budget](bug-cancelled-read-leak.md) | fixed |
| [A purge without a fence took effect after its half-closed stream was cancelled](bug-cancelled-stream-purge.md) | fixed |
| [The default `--memory` ignored `memory.high`](bug-cgroup-memory-high.md) | fixed |
| [`CheckPurge` contradicted `Write` for a named batch](bug-check-purge-mutations.md) | fixed |
| [The retries of a checkpoint spend the space for a node's next start](bug-checkpoint-retries-fill-disk.md) | fixed |
| [A node that returned after a recovery stopped at the next split](bug-child-overlaps-widening-parent.md) | fixed |
| [One recovery gave up a split and also recovered its child](bug-child-survives-given-up-split.md) | fixed |
| [Commands fixed their cutoff after dialling](bug-cli-dial-cutoff.md) | fixed |
| [After a `recover`, Go clients could freeze a shard's route](bug-client-stuck-after-recover.md) | fixed |
| [A node that started with its clock after the year 2157 hung once the clock was corrected](bug-clock-after-2157.md) | fixed |
| [A long round trip gave no clock reference](bug-clock-round-trip.md) | fixed |
| [The console shows old, missing or wrong information](bug-console-false-reports.md) | fixed |
| [The copy of a damaged log left no room to catch up](bug-copy-fills-disk.md) | fixed |
| [A corrupt child of a given-up split was never removed](bug-corrupt-child-remains.md) | fixed |
| [A corrupt replica is never rebuilt on a disk that cannot hold it twice](bug-corrupt-rebuild-space.md) | fixed |
| [An overdue receipt did not name the node that kept restarting](bug-crash-loop-receipt.md) | fixed |
| [Cutoffs waited behind the large writes of their connection](bug-cutoff-behind-writes.md) | fixed |
| [A damaged replica made an earlier recovery replace a later one](bug-damaged-replica-changes-history.md) | fixed |
| [`debug` commands failed on a read-only mount](bug-debug-read-only-mount.md) | fixed |
| [`debug table` passed corrupt filter blocks](bug-debug-table-filters.md) | fixed |
| [A decommission is accepted although the only spare node has no space](bug-decommission-ignores-full.md) | fixed |
| [`node decommission` succeeds while an unreachable node holds rows](bug-decommission-returns-unerased.md) | fixed |
| [An abandoned decommission started after its cancellation](bug-delayed-decommission.md) | fixed |
| [An abandoned drain, move or transfer undid a later one](bug-delayed-drain-cancel.md) | fixed |
| [A delayed creation restored a released hold](bug-delayed-hold-create.md) | fixed |
| [A delayed release removed a later legal hold](bug-delayed-hold-release.md) | fixed |
| [A delayed report makes a healthy node count as a restored disk](bug-delayed-report-regression.md) | fixed |
| [An abandoned assignment restored a revoked user](bug-delayed-role-assign.md) | fixed |
| [An abandoned change of the purge settings undid a later one](bug-delayed-settings-change.md) | fixed |
| [A refused change of seals or holds had been applied](bug-denied-seal-applied.md) | fixed |
| [A destroyed node's report is forgotten if its replacement joined earlier](bug-destroyed-disk-forgotten.md) | fixed |
| [A node forgot that it was declared destroyed](bug-destroyed-state-unsaved.md) | fixed |
| [Declaring a disk destroyed ended the alert for its missing replicas](bug-destroyed-voter-metric.md) | fixed |
| [A destroyed node stayed a voter of a small cluster for good](bug-destroyed-voter-remains.md) | fixed |
| [A volume that was detached from a running node cost it its log](bug-detached-volume-erases-log.md) | fixed |
| [A direct read ignored replica_node_id](bug-direct-replica-ignored.md) | fixed |
| [`node drain` and `status` count a voter whose disk takes no log entries](bug-drain-counts-full-disk.md) | fixed |
| [Readiness and drains counted a missing replica as healthy](bug-drain-missing-replica.md) | fixed |
| [A snapshot from before a recovery replaced a kept log](bug-earlier-epoch-replaces-kept-log.md) | fixed |
| [An empty `value_hex` replaced a line's value by nothing](bug-empty-hex-drops-value.md) | fixed |
| [One start with an unmounted volume erased the log](bug-empty-tables-erases-log.md) | fixed |
| [A node with two empty volumes recorded no loss](bug-empty-volumes-undetected.md) | fixed |
| [One kill in the election that raises an epoch left nodes unready, or a shard unavailable](bug-epoch-election-kill.md) | fixed |
| [One wrong clock let an earlier recovery replace a later one](bug-epoch-wrong-clock.md) | fixed |
| [A neighbor's hold copied the keys of purged rows into the directory](bug-erased-key-in-directory.md) | fixed |
| [A lookup that overlapped a receipt's expiry reported a later time of erasure](bug-erased-time-at-expiry.md) | fixed |
| [The time of erasure ignores a restored disk](bug-erased-timestamp-restored.md) | fixed |
| [A damaged table removes the erasure lag, and ends its alert](bug-erasure-alert-absent.md) | fixed |
| [The time of erasure moves past the deadline after an outage](bug-erasure-time-regression.md) | fixed |
| [An export to a closed pipe kept its hold](bug-export-closed-pipe.md) | fixed |
| [A failed resume corrupted a running export](bug-export-concurrent-resume.md) | fixed |
| [A power loss could remove a finished export](bug-export-directory-unsynced.md) | fixed |
| [An export lost its hold with its one endpoint](bug-export-hold-one-endpoint.md) | fixed |
| [A running export recreated its released hold](bug-export-recreates-hold.md) | fixed |
| [A silent leader misdated an export](bug-export-silent-leader.md) | fixed |
| [A simulated fault outlasted the end of the faults](bug-extension-outlasts-faults.md) | fixed |
| [Three wrong clocks of a large cluster set a restarted node's time](bug-first-clocks-of-large-cluster.md) | fixed |
| [The first `recover` failed after one of two nodes had rebooted](bug-first-recover-fails.md) | fixed |
| [A cluster of five shrank to four voters](bug-five-nodes-shrink.md) | fixed |
| [Five new voters became four if the directory's leader was lost at once](bug-five-voters-shrink-early.md) | fixed |
| [Five voters became four after an address was reused](bug-five-voters-shrink.md) | fixed |
| [A node exits if another program fills its disk](bug-foreign-full-disk-exit.md) | fixed |
| [A repaired or restored node forgot its removed replicas](bug-forgotten-replica-removal.md) | fixed |
| [The simulation expected a former sole voter to start on an old disk by itself](bug-former-sole-voter-restored.md) | fixed |
| [The Go client stopped forwarding through its endpoint while a shard had a learner](bug-forwarding-stops-during-move.md) | fixed |
| [Point deletes on full disks pause the applies, and then nothing can free space](bug-full-disk-apply-pause.md) | fixed |
| [A full leader hands over although no quorum has space, and latest reads stop](bug-full-disk-handover.md) | fixed |
| [A node could not start if its manifest was larger than its free space](bug-full-disk-manifest-restart.md) | fixed |
| [Point deletes on a full disk make followers exit, and they cannot start again](bug-full-disk-node-exit.md) | fixed |
| [A nearly full leader keeps its shards and blocks latest scans that another leader could serve](bug-full-leader-blocks-scans.md) | fixed |
| [A full leader spends the space for its next start, and then cannot start](bug-full-leader-cannot-restart.md) | fixed |
| [Rewrites that could not fit kept a full disk full](bug-futile-rewrites-keep-disk-full.md) | fixed |
| [A voter that a given-up move had erased was not rebuilt](bug-given-up-move-erased-voter.md) | fixed |
| [A catalog of a given-up history refused a voter of the recovered shard](bug-given-up-removal-trusted.md) | fixed |
| [Tokens that a recovery gave up refused later drains and transfers](bug-given-up-tokens.md) | fixed |
| [A large Go batch got a late cutoff](bug-go-late-cutoff.md) | fixed |
| [A gRPC purge at a paused node got a late cutoff](bug-grpc-paused-cutoff.md) | fixed |
| [A queued gRPC purge got a late cutoff](bug-grpc-queued-cutoff.md) | fixed |
| [The claim of a named purge expires before its receipt](bug-held-claim-expired.md) | fixed |
| [A flush of a held shard lowers the watermark of every key](bug-held-flush-regression.md) | fixed |
| [A hold loses the receipt and name of a purge whose shard was ahead of the directory](bug-held-name-expired.md) | fixed |
| [After the history is raised, no shard evicts the stored results of writes](bug-history-raise-results.md) | fixed |
| [A hold that was refused at the size limit stayed pending](bug-hold-limit-pending.md) | fixed |
| [One tenant's holds blocked every export and legal hold](bug-hold-quota-exhaustion.md) | fixed |
| [Any user could starve holds, exports and revocations](bug-hold-release-contention.md) | fixed |
| [hold release ended a hold after it had reported a failure](bug-hold-release-reported-unapplied.md) | fixed |
| [Holds let a tenant create shards without limit](bug-hold-shard-count.md) | fixed |
| [Holds on 32 channels made the cluster refuse every purge of their tenant](bug-holds-exceed-shard-limit.md) | fixed |
| [Commands used HTTPS_PROXY](bug-https-proxy.md) | fixed |
| [A leader whose tables device hangs keeps its shard, and gets fail](bug-hung-tables-reads.md) | fixed |
| [An export of an idle span was misdated](bug-idle-export-timestamp.md) | fixed |
| [The recipe for a consistent export could read the past](bug-idle-read-timestamp.md) | fixed |
| [A Rejoin that a Current replica applied was not stored on an idle shard](bug-idle-rejoin-unstored.md) | fixed |
| [An import's error for a bad line omitted the rows that a seal had refused](bug-import-bad-line-hides-seal.md) | fixed |
| [A stalled import restored rows whose receipt had expired](bug-import-expired-receipt.md) | fixed |
| [An import stopped with an unknown outcome after one leader failure](bug-import-fails-after-failover.md) | fixed |
| [Import dropped new rows of a file without a header](bug-import-headerless-dropped.md) | fixed |
| [A full temporary disk left a chunk out of the undo](bug-import-journal-full.md) | fixed |
| [An import restored the rows of a purge that was resolved below the read threshold](bug-import-late-purge.md) | fixed |
| [An import that failed in an outage left purged rows](bug-import-outage-keeps-purged.md) | fixed |
| [Undoing an import's write deleted a live row](bug-import-overwrite-deletes-live.md) | fixed |
| [An import counted undone rows of a repeated key as imported](bug-import-repeated-key-count.md) | fixed |
| [A row that an import restored survived a second purge](bug-import-restore-survives-purge.md) | fixed |
| [Import restored rows that a point delete had removed](bug-import-restores-point-deleted.md) | fixed |
| [An import offered to skip rows that it had removed](bug-import-resume-drops-rows.md) | fixed |
| [An import offered to skip rows that a seal had refused](bug-import-skip-rows-hides-sealed.md) | fixed |
| [One sealed tenant stopped an import](bug-import-stops-at-seal.md) | fixed |
| [Two overlapping imports kept each other's purged rows](bug-import-two-runs-restore-purged.md) | fixed |
| [A seal or a short history stopped an import's undo](bug-import-undo-stops-at-seal.md) | fixed |
| [The undo's own writes could time out unnoticed](bug-import-undo-unknown-outcome.md) | fixed |
| [Timed-out writes of an import escaped its undo](bug-import-unknown-writes-survive.md) | fixed |
| [One crash right after `init` stopped the new cluster](bug-init-one-founder.md) | fixed |
| [A command that waited for standard input ignored its first signal](bug-interrupt-at-prompt-ignored.md) | fixed |
| [Ctrl-C on a pipeline sometimes committed the input read so far](bug-interrupted-pipeline-applies-half.md) | fixed |
| [Commands stayed on an endpoint that was cut off from its peers](bug-isolated-endpoint-commands.md) | fixed |
| [A founder without `--join` bypassed the guard for short lists](bug-join-guard-bypassed.md) | fixed |
| [One shard's snapshot removed the kept files of all shards](bug-kept-files-removed-for-another-shard.md) | fixed |
| [A large log truncated the kept log of a corrupt replica](bug-kept-log-truncated-for-size.md) | fixed |
| [A recovery that lost nothing marked acknowledged purges `given_up`](bug-kept-purges-given-up.md) | fixed |
| [One cut link between a leader and a follower stops erasure](bug-known-cut-link.md) | fixed |
| [A paused node that resumed after its copy had served lost a write](bug-known-duplicate-directory.md) | fixed |
| [Ambiguous flags and variables ran the wrong purge](bug-known-flag-handling.md) | fixed |
| [A failed change of seals, or purge with a seal, was partly applied](bug-known-partial-seal.md) | fixed |
| [Emptied founders created a second cluster](bug-known-second-cluster.md) | fixed |
| [The rerun of a named batch with many puts never got its result](bug-large-named-rerun-timeout.md) | fixed |
| [After a recovery, placement allocated memory for every skipped node ID](bug-large-node-id-memory.md) | fixed |
| [On a small disk, puts are refused before the disk alert fires](bug-late-disk-alert.md) | fixed |
| [Just after a split, a purge passed the size limit](bug-limit-after-split.md) | fixed |
| [A replica that was behind let a purge pass the size limit](bug-limit-stale-replica.md) | fixed |
| [After a recovery, a tenant's routes contain a key of another tenant](bug-lineage-reveals-keys.md) | fixed |
| [A search of purges read far more receipts than its page holds](bug-list-purges-memory.md) | fixed |
| [A local cluster that `b80e273` had grown did not start after a reboot](bug-local-short-list.md) | fixed |
| [`local start` failed after a decommission](bug-local-start-decommissioned.md) | fixed |
| [A local cluster that had used `--recovery-timeout` could not start](bug-local-upgrade-stored-setting.md) | fixed |
| [An old manifest with an earlier replica dropped the newer log, and recorded no loss](bug-manifest-earlier-replica.md) | fixed |
| [Two wrong clocks moved the timestamps ahead for good](bug-minority-clocks.md) | fixed |
| [Without the directory, a restarted voter refused the child of a split that it had missed](bug-missed-child-directory.md) | fixed |
| [A three-node cluster with one node down stops serving when a second restarts](bug-missing-clock-reference.md) | fixed |
| [A running node did not notice that its tables were gone](bug-missing-table-undetected.md) | fixed |
| [A move stops a shard whose leader's tables volume is stalled](bug-move-on-stalled-tables.md) | fixed |
| [The Go client lost a shard whose replicas had all moved](bug-moved-shard-route.md) | fixed |
| [The rerun of a named batch was refused after a tie](bug-named-rerun-tie.md) | fixed |
| [One tenant's purges block another tenant's purge of over 16 spans](bug-neighbor-blocks-large-purge.md) | fixed |
| [Nodes did not find each other after every address changed](bug-new-addresses-start-order.md) | fixed |
| [A receipt said `erased` while a running node that had joined between two recoveries held the rows](bug-node-between-recoveries.md) | fixed |
| [The Node.js example sent a purge with a seal without a fence](bug-node-example-unfenced-seal.md) | fixed |
| [An isolated endpoint failed every purge of the Node.js example](bug-node-isolated-endpoint.md) | fixed |
| [The Node.js example fixed its cutoff seconds late](bug-node-late-cutoff.md) | fixed |
| [A Node.js purge with the default cutoff succeeded under the name of a retention purge](bug-node-named-rerun.md) | fixed |
| [The Node.js example wrote to another cluster](bug-node-other-cluster.md) | fixed |
| [The Node.js example repeated a batch above 17 MiB, and reported an unknown outcome](bug-node-oversized-batch.md) | fixed |
| [The Node.js example kept failing after a long outage had ended](bug-node-reconnect-backoff.md) | fixed |
| [The Node.js example decoded string keys as base64](bug-node-string-bounds.md) | fixed |
| [A former leader of the directory expired names by an old retention](bug-old-retention-expires-names.md) | fixed |
| [One flipped bit kept a node on a tight disk down](bug-one-bit-refuses-start.md) | fixed |
| [A limit of 1,024 open files ends the cluster](bug-open-file-limit.md) | fixed |
| [Overdue log segments are released one at a time](bug-overdue-segments-released-singly.md) | fixed |
| [Overload freed the name of a purge whose outcome was unknown](bug-overload-frees-unknown-name.md) | fixed |
| [A named purge that failed as overloaded kept its name's cutoff](bug-overloaded-purge-keeps-name.md) | fixed |
| [An abandoned transfer logs an entry that no follower can receive](bug-oversized-log-entry.md) | fixed |
| [A deposed leader kept an overwritten Rejoin](bug-overwritten-rejoin-retained.md) | fixed |
| [Connections without a certificate made a TLS node exit](bug-peer-prefix-descriptors.md) | fixed |
| [A pending sequence applied again with another ID timestamp](bug-pending-sequence-reuse.md) | fixed |
| [Calls for an unavailable shard delayed those for healthy shards](bug-permit-starvation.md) | fixed |
| [A reused buffer widened a prefix span](bug-prefix-span-aliasing.md) | fixed |
| [A shard without a quorum delayed the erasure of other shards' rows](bug-prepared-write-delays-erasure.md) | fixed |
| [The short `promotion` scenario failed by chance](bug-promotion-test-race.md) | fixed |
| [A paused node stalled calls on seals, holds and receipts](bug-purge-call-paused-node.md) | fixed |
| [The Go client sent holds and seals to another cluster](bug-purge-calls-other-cluster.md) | fixed |
| [A purge name in the form of a purge ID reported the erasure of another purge](bug-purge-name-read-as-id.md) | fixed |
| [purge wait gave up if it started during an outage](bug-purge-wait-outage.md) | fixed |
| [After a certificate renewal, an idle Python client's purge failed at once](bug-python-cutoff-after-renewal.md) | fixed |
| [With TLS, the Python client could not use an endpoint of the form `dns:///host:port`](bug-python-endpoint-scheme.md) | fixed |
| [Bad Python arguments raised foreign errors](bug-python-foreign-errors.md) | fixed |
| [The Python client refused an intermediate authority in `ca.crt`](bug-python-intermediate-authority.md) | fixed |
| [A Python purge of many spans got a late cutoff](bug-python-late-cutoff.md) | fixed |
| [Python's retention call failed for a cutoff before 2020](bug-python-long-retention.md) | fixed |
| [The Python client kept a silent connection](bug-python-silent-connection.md) | fixed |
| [Four silent endpoints in a row used up a Python call's timeout](bug-python-silent-endpoints.md) | fixed |
| [The Python client never finished a slow call if it had many endpoints](bug-python-slow-call-repeated.md) | fixed |
| [A Python call failed on a link with a round trip of over 4 s](bug-python-slow-link.md) | fixed |
| [An applied Python write raised TypeError](bug-python-type-error.md) | fixed |
| [An overdue receipt named every node, although only one kept restarting](bug-receipt-blames-every-node.md) | fixed |
| [A receipt said erased while a row that its batch had deleted by key was readable](bug-receipt-omits-point-deletes.md) | fixed |
| [An old node ran a purge that its client had only claimed](bug-old-node-ignores-claim.md) | fixed |
| [Concurrent runs that were all refused left their name claimed](bug-refused-runs-keep-name.md) | fixed |
| [A named purge with a seal was reported as denied although it could hold its name](bug-denied-sealed-purge-keeps-name.md) | fixed |
| [A receipt omitted the hold that delayed it](bug-receipt-omits-hold.md) | fixed |
| [After `recover`, a lost purge's receipt said `erased`, and its rerun removed nothing](bug-recover-named-purge-not-repeated.md) | fixed |
| [A replica that returned after a recovery mixed the two histories, or overwrote the recovered one](bug-recover-replica-diverges.md) | fixed |
| [A returning replica overwrote a recovered shard with its snapshot](bug-recover-snapshot-overwrite.md) | fixed |
| [Nodes kept the directory's records that a recovery had given up](bug-recover-stale-roles.md) | fixed |
| [A recovery's empty entry gave up committed entries without a new epoch](bug-recovery-empty-entry.md) | fixed |
| [Two refused drains left the node draining](bug-refused-drain-applied.md) | fixed |
| [A refused purge kept its name and cutoff](bug-refused-name-claim.md) | fixed |
| [A refused purge had sealed its spans](bug-refused-purge-seals.md) | fixed |
| [A refused rerun by the same client freed an interrupted purge's name](bug-refused-rerun-frees-name.md) | fixed |
| [After a restart, the rows of a released hold stayed readable past their deadline](bug-release-after-restart.md) | fixed |
| [Purges with a seal starve a removal, which then blocks every creation in its span](bug-removal-starved-by-sealing-purges.md) | fixed |
| [Two full or stopped nodes leave a shard unrepaired beside a free node](bug-repair-blocked-by-copysets.md) | fixed |
| [One cut link between the directory's leader and a shard's leader blocks that shard's repair](bug-repair-order-unrelayed.md) | fixed |
| [Every change of the directory's leader restarts the repair delay](bug-repair-timer-reset.md) | fixed |
| [The replacement of a conflicting recovery was lost if every node restarted](bug-replacement-lost-at-restart.md) | fixed |
| [A shard refuses all writes after many clients had clocks that were ahead](bug-request-threshold-ahead.md) | fixed |
| [`purge wait --require-empty` reported a read error as rows](bug-require-empty-error.md) | fixed |
| [The failed rerun of a named purge reported a cutoff that it did not use](bug-rerun-hint-later-cutoff.md) | fixed |
| [The rerun of a named purge with an unknown outcome took a later cutoff](bug-rerun-later-cutoff.md) | fixed |
| [A restart between the snapshots of a parent and its child made the child Unproven](bug-restart-between-split-snapshots.md) | fixed |
| [A restart cancelled the rebuild of a corrupt replica, and corrupt replicas discarded the last copies of a write](bug-restart-forgets-corruption.md) | fixed |
| [The restart before a growth from two nodes to three stopped the cluster](bug-restart-needs-recover.md) | fixed |
| [The directory refused every report of a machine that was restored with its memory](bug-restored-memory-reports-refused.md) | fixed |
| [Manifests that returned after later checkpoints lost acknowledged writes](bug-returned-manifest-after-checkpoint.md) | fixed |
| [A first segment that was put back hid the rest of the log](bug-returned-segment-hides-log.md) | fixed |
| [A node that returned without replicas caused a split](bug-returning-node-split.md) | fixed |
| [The simulation took a rewritten log for an unsynced one](bug-rewritten-log-looked-unsynced.md) | fixed |
| [A repeated `role delete` reported a missing role that a node could still honor](bug-role-delete-repeat.md) | fixed |
| [An escaped path skipped the role check, and monitors could list nodes](bug-role-level-mismatch.md) | fixed |
| [`role list` printed old roles without a warning](bug-role-list-unconfirmed.md) | fixed |
| [Roles of 100 KB stopped the cluster](bug-role-policy-expansion.md) | fixed |
| [A route refresh deadlocked the Go client](bug-route-refresh-deadlock.md) | fixed |
| [After a `recover`, a Go client whose user lost `monitor` accepted no further route](bug-routes-frozen-without-monitor.md) | fixed |
| [Latest scans stay 35 times slower once the deletion vectors outgrow the scan cache](bug-scan-cache-thrashing.md) | fixed |
| [Short scenarios failed when the disk stalled during a cutoff](bug-scenario-cutoff-timeout.md) | fixed |
| [A neighbor's removals of seals starved every purge with a seal](bug-seal-fence-starvation.md) | fixed |
| [A contended change of seals timed out](bug-seal-retry-livelock.md) | fixed |
| [The clients accepted a server that was no node](bug-server-name-unchecked.md) | fixed |
| [A node on a tight disk ignored the log that it had set aside](bug-set-aside-no-room.md) | fixed |
| [Erasure waited while several links were cut and no voter reached all replicas](bug-several-cut-links.md) | fixed |
| [A purge passed `--max-shards` on a node that had missed a split](bug-shard-limit-old-routes.md) | fixed |
| [Shards kept two voters under a leader with two addresses in `--join`](bug-shards-stay-at-two.md) | fixed |
| [Replicas that share a corrupt table were not rebuilt on a disk that cannot hold them twice](bug-shared-corrupt-table-rebuild.md) | fixed |
| [One start with a short or old manifest erased the intact tables](bug-short-manifest-erases-tables.md) | fixed |
| [Purges of 500 short spans took every node to three times its memory](bug-short-spans-exceed-memory.md) | fixed |
| [Two checks of the simulation are weaker than their promises](bug-simulation-loosened-checks.md) | fixed |
| [A purge of large, very compressible values passed the size limit](bug-size-limit-compressible.md) | fixed |
| [A purge far above the size limit was accepted](bug-size-limit-missed.md) | fixed |
| [A restarted node that missed a split could not vote for the child](bug-skipped-split-unproven.md) | fixed |
| [A call on receipts or holds that needed over 5 s never succeeded](bug-slow-receipt-call.md) | fixed |
| [The Go client repeats a call whose response is slow, until its deadline](bug-slow-response-repeated.md) | fixed |
| [Snapshots of large values overflow the send queue, and restart for ever](bug-snapshot-queue-livelock.md) | fixed |
| [Snapshots of large values time each other out at a low rate limit](bug-snapshot-timeout-livelock.md) | fixed |
| [`recover` succeeded although no node had the directory](bug-sole-node-directory-table.md) | fixed |
| [The only copy of a shard was deleted for a corrupt manifest](bug-sole-node-manifest.md) | fixed |
| [One wrong clock, on a node without replicas, made `--written-before` remove younger rows](bug-spare-node-clock.md) | fixed |
| [A process crash just after a split's manifest record made the child Unproven](bug-split-crash-unproven.md) | fixed |
| [A file of split keys with spaces was refused](bug-split-keys-trailing-space.md) | fixed |
| [A shard that splits while its leader's tables volume is stalled stays down](bug-split-on-stalled-tables.md) | fixed |
| [A change of holds through an outdated node restored the old `--history`](bug-stale-history.md) | fixed |
| [A deposed directory leader listed old holds](bug-stale-hold-list.md) | fixed |
| [After earlier link faults have healed, one cut link aborts every cross-shard write](bug-stale-relay-bypass.md) | fixed |
| [A leader whose tables volume stalls keeps its leaderships](bug-stalled-tables.md) | fixed |
| [Status left the directory out of its verdict](bug-status-ignores-directory.md) | fixed |
| [A founder that was restarted just after it became ready needed `recover`](bug-stop-after-ready.md) | fixed |
| [A purge on a stream without credit got a late cutoff](bug-stream-credit-cutoff.md) | fixed |
| [A repair never ended if its target's disk filled or stalled](bug-stuck-learner.md) | fixed |
| [A new table took the name of an absent one](bug-table-number-reuse.md) | fixed |
| [A tenant could not import a file without a header](bug-tenant-import-denied.md) | fixed |
| [Status asked for nodes that were running instead of naming their loss](bug-three-manifests-status.md) | fixed |
| [`if_timestamp` passes against the winner of a tie](bug-tie-lost-update.md) | fixed |
| [A quoted tuple element merged keys that are not UTF-8](bug-tuple-invalid-text.md) | fixed |
| [Large unary requests were buffered without limit](bug-unary-receive-memory.md) | fixed |
| [No critical alert fired for a shard with three full disks](bug-unavailable-no-alert.md) | fixed |
| [An import's undo deleted the rows of a finished import](bug-undo-deletes-finished-import.md) | fixed |
| [An import's undo outlasted the history](bug-undo-outlasts-history.md) | fixed |
| [An import repeated its undo for every retention purge](bug-undo-repeats-for-retention.md) | fixed |
| [Unknown protobuf fields bypassed the write limits](bug-unknown-field-amplification.md) | fixed |
| [An acknowledged purge is reported as not committed](bug-unpublished-receipt-denied.md) | fixed |
| [Unread responses outside KeyValue had no budget](bug-unread-version-pages.md) | fixed |
| [A node that lost its manifest held a removed replica before the directory recorded the removal](bug-unrecorded-replica-removal.md) | fixed |
| [An export of release 0.1.0 could not be resumed](bug-upgrade-export-resume.md) | fixed |
| [An upgrade during a split left the new shard Unproven](bug-upgrade-split-unproven.md) | fixed |
| [After the upgrade, a corrupt log stopped the node for good](bug-upgraded-log-corruption.md) | fixed |
| [A replica that release 0.1.0 moved away was erased without its logged split](bug-upgraded-split-erased.md) | fixed |
| [The usage of a span with 200 versions was not exact](bug-usage-inexact-estimate.md) | fixed |
| [An estimate that found a corrupt block started no rebuild](bug-usage-unreported-corruption.md) | fixed |
| [`verify` stopped a node that could not open a table](bug-verify-open-error-exit.md) | fixed |
| [`verify` passed on corrupt tables whose blocks were in the cache](bug-verify-reads-cache.md) | fixed |
| [Abandoned version scans blocked all purges for minutes](bug-version-scan-backlog.md) | fixed |
| [A put that waited for a purge with a seal was logged at each retry](bug-waiting-put-logged-again.md) | fixed |
| [Nested holds stop the cluster's watermark](bug-watermark-limit-stall.md) | fixed |
| [A scan with written_after pays for point-deleted rows every time](bug-written-after-latency.md) | fixed |
| [A zero timestamp dropped its precondition](bug-zero-timestamp-precondition.md) | fixed |
| [A decommission while its zone's other nodes restart puts three voters in one zone](bug-zone-majority-placement.md) | fixed |
| [A long first round trip lets a wrong clock move the reference ahead](bug-long-round-trip-clock.md) | fixed |
| [The console and the erasure metric pass over a given-up purge](bug-given-up-purge-shown-erased.md) | fixed |
| [A quorum of three voters waits for a third clock](bug-three-voters-lack-clocks.md) | fixed |
| [The Go client's bypass of a former leader never expires](bug-client-old-bypass.md) | refuted |
| [An edit between a purge's cutoff and its commit survives the purge](bug-edit-survives-purge.md) | refuted |
| [An import keeps the rows of a purge whose cutoff precedes the export](bug-import-early-cutoff-survives.md) | refuted |
| [A returned cutoff is refused as in the future after an outage and a backward step of the clocks](bug-returned-cutoff-refused.md) | refuted |
