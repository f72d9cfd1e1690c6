# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. Entries describe the code
at the time of the decision, and a later entry can replace an earlier one. [Each bug](bugs/README.md) has an entry too. The [manual](../README.md#manual) describes the current product.

## Range deletes and cutoffs

- [Two timestamps per tombstone](two-timestamps-per-tombstone.md)
- [An index of tombstones instead of fragments](tombstone-index.md)
- [The default cutoff comes from a majority](cutoff-from-a-majority.md)
- [The leader coordinates a cutoff](cutoffs-through-the-leader.md)
- [Pacing throttles waiting callers](pacing-and-waiting-callers.md)
- [Fixing a default cutoff](cutoff-fence.md)
- [Bounding callers' timestamps](future-timestamps.md)
- [When a cross-shard commit becomes visible](commit-visibility.md)
- [A cross-shard write in two log rounds](two-round-commit.md)
- [Cheaper writes across shards](cross-shard-cost.md)
- [One long tick instead of a short one at each hop](arrival-driven-cycles.md)
- [A cross-shard commit in one round](one-round-commit.md)
- [Waits that saved nothing](waits-without-a-gain.md)

## Purges and erasure

- [Receipts, names and limits without the directory on the data path](purge-receipts.md)
- [Named purges and request identity](named-purges.md)
- [Ordering an import against purges](import-and-purges.md)
- [Import as a client of the servers' load](import-as-a-load.md)
- [The servers load rows, and a row keeps its origin](load.md)
- [The size of a purge](purge-size-estimates.md)
- [What the limits cost a small purge](purge-admission-cost.md)
- [Late copies of a value and the erasure report](late-copies-and-erasure.md)
- [Holds and per-span watermarks](holds-and-span-watermarks.md)
- [Searching and expiring many receipts](receipt-search.md)
- [Receipts in system shards that split](system-shards.md)
- [Erasure while a node is down](absent-nodes.md)
- [Deduplication results and tombstones in memory](sealed-results.md)
- [Limits for tombstones, seals and stored results](state-memory-limits.md)
- [Erasure that rewrites only garbage](selective-erasure.md)
- [Erasing by replacing blocks](table-revisions.md)
- [Bounded table files](bounded-tables.md)
- [Compacting by time](time-windows.md)
- [Compressing real text](text-compression.md)
- [Nodes of 200 GB and 2 TB](cloned-nodes.md)
- [Flushes that stopped the loop](flushes-and-the-loop.md)
- [`erased` waits for purged shard bounds](purged-bounds.md)
- [Seals](seals.md)
- [Retention policies](retention.md)
- [A post in one shard](one-shard-posts.md)
- [Ages in elapsed time](clock-history.md)
- [Timestamp keys, several preconditions and counters](extended-writes.md)
- [Adds to one counter share a round](counter-groups.md)
- [Backups that honour purges](backups.md)
- [Change files](change-files.md)
- [Feeds and backups after outages](backup-outages.md)
- [The change feed](watch.md)
- [Fences against delayed changes](fences.md)
- [Required fences and claims](required-fences-and-claims.md)
- [Receipts of point deletes](receipts-of-point-deletes.md)
- [Receipts store the states that watermarks with keys used to show](stored-receipt-states.md)
- [Undo as a durable job of the server](undo-job.md)
- [A recovery's plan is trimmed to the IDs of its given-up purges](trimmed-plans.md)
- [A fault of the repository moves no leader](substitute-writers.md)
- [Encrypted backups](encrypted-backups.md)

## Replication and elections

- [The Raft library and its host](raft-host.md)
- [A Raft core of our own](raft-core.md)
- [Two prompt followers, and followers that apply in batches](prompt-followers.md)
- [Two prompt peers for each node](two-prompt-peers.md)
- [The fastest two followers](fastest-followers.md)
- [Replication per peer](replication-per-peer.md)
- [9,000 replicas on one node](idle-replicas.md)
- [A follower that is slower than the load](lagging-followers.md)
- [A returning node stalled the cluster](catch-up-bursts.md)
- [A zone's return at peak load](zone-return.md)
- [One election schedule](elections.md)
- [The wait after a leader fails](failover-time.md)
- [Why a killed node is silent for 60 ms](crash-detection.md)
- [Nodes that return](returning-nodes.md)
- [Pauses, a lost zone and restarts at peak load](failures-at-peak-load.md)
- [One failure detector per pair of nodes](failure-detector.md)
- [Degraded nodes](degraded-nodes.md)
- [Leadership by capacity and latency](leader-share.md)
- [One leadership controller, and a primary per cell](leadership-controller.md)
- [Relays around a failed link](relays.md)

## Restarts, old disks and splits

- [One protocol for restarts and old disks](rejoin.md)
- [A replica that knows that it lost data](known-data-loss.md)
- [A data directory that has run on another machine](moved-directories.md)
- [A removed replica is never created again](removed-replicas.md)
- [A replica must not skip a split that it has logged](skipped-splits.md)
- [A span leaves its parent only once a quorum holds the child](pending-splits.md)
- [Shard merges](merges.md)
- [Refuse at the component that would do the damage](failed-applies-and-delayed-moves.md)
- [A recovery founds a successor](recovery-successors.md)
- [Cancelling a recovery](recovery-cancellation.md)
- [Formation with emptied or crashed founders](formation.md)
- [The replication factor is fixed when a cluster is created](replication-factor.md)

## Reads

- [One request for many spans](multi-scan.md)
- [Rejected: a linearizable read in one round trip](quorum-reads.md)
- [Session reads](session-reads.md)
- [Who serves a latest read](latest-reads.md)
- [Confirming leadership per node, and reading on the loop](per-node-confirmation.md)
- [Reads that wait for prepared writes](reads-and-prepared-writes.md)
- [The newest page of a channel of many shards](newest-page.md)
- [Reads behind deletes](reads-behind-deletes.md)
- [The visibility index](visibility-index.md)
- [A cache of repeated scans](page-cache.md)
- [Cached pages that are compressed once](compressed-pages.md)
- [Cold reads and fan-in](cold-reads.md)
- [Cold reads without a thread](direct-reads.md)
- [Multi-get, counts and usage](multi-get-and-usage.md)

## Storage

- [Compressing the log](log-compression.md)
- [Loaded versions in storage](loaded-versions.md)
- [The shared log](shared-log.md)
- [Restart: reading the log once](restart-replay.md)
- [Snapshots as stored blocks](snapshot-blocks.md)
- [Pacing snapshots by latency](snapshot-pacing.md)
- [Snapshots as table files](file-snapshots.md)
- [Shards of 5 GiB](large-shards.md)
- [Large shards for an upgraded cluster](consolidation.md)
- [A restore that builds each table once](restored-tables.md)
- [Checks of size and age](size-and-age.md)
- [Asynchronous direct writes of the log](direct-log-writes.md)
- [Compressing log entries](entry-compression.md)
- [A write buffer that is indexed on demand](write-buffer.md)
- [One tree per shard, or one Pebble database per node](per-shard-trees.md)
- [A table format instead of Pebble's sstable](table-format.md)
- [Compaction on every replica, or shipping the leader's tables](table-shipping.md)
- [Table writes and log syncs on one disk](table-writes-and-log-syncs.md)
- [The disk stalls of the steady `peak`](steady-peak.md)
- [Old files and blocks that pass for current ones](file-identity.md)
- [Reading tables that nothing else reads](scrubbing.md)
- [Freeing the space of deleted rows](space-reclamation.md)
- [Slow and full disks](slow-and-full-disks.md)
- [An index that fits in memory](table-index.md)
- [Keeping hot blocks through background work](cache-retention.md)

## The server process

- [The server process: one port, formation, status](server-process.md)
- [Version gates and rolling upgrades](version-gates.md)
- [One baseline, and clusters that raise themselves to it](one-baseline.md)
- [Trial of the baseline, the routes and the checker's sample](trial-of-upgrades-and-routes.md)
- [Trial of bounded tables, encrypted backups, multi-scans and undo holds](trial-of-tables-backups-and-multi-scans.md)
- [Trial of threads, hedges and primaries](trial-of-the-request-path.md)
- [Trial of counter groups, session reads, admission and primaries](trial-of-counters-sessions-and-admission.md)
- [Trial of file snapshots, stored receipt states and machine labels](trial-of-snapshots-receipts-and-machines.md)
- [Trial of undo jobs, restored tables, consolidation and direct reads](trial-of-undo-restores-and-consolidation.md)
- [Trial of early reads and of the paced catch-up](trial-of-early-reads-and-catch-up.md)
- [Wake-ups, pacing and processors](event-loop.md)
- [Pacing within the latency limits](pacing.md)
- [Threads and ticks that follow the load](threads-follow-load.md)
- [Reads without workers, and large pages without a copy](reads-without-workers.md)
- [Packets per node, and an interval that follows the load](packets.md)
- [Keeping a node within its memory](memory-limit.md)
- [Starved nodes](starved-nodes.md)
- [One limiter, and overload by queue delay](limiter.md)
- [Admission by class, delay and tenant](admission.md)
- [Rate limits of spans](rate-limits.md)
- [Latency after an overload](overload-recovery.md)
- [Revocation](revocation.md)
- [Which request path reaches the speed targets](request-path.md)
- [The profile after the rebuild of the request path](request-path-profile.md)
- [Staged requests, and what bounds a call's CPU time](staged-requests.md)
- [The slow-request log](slow-request-log.md)
- [Answering peers early in a cycle](early-sends.md)
- [Budgets that add up on small nodes](small-node-memory.md)

## Clients

- [Keeping Python and TypeScript clients spread over the nodes](endpoint-spread.md)
- [The client's batching, failover and memory](client.md)
- [Clients follow a cluster's successor](client-successors.md)
- [From the socket to the engine](client-stream.md)
- [Route probes](route-probes.md)
- [The Python client](python-client.md)

## Placement and large clusters

- [The directory's change feed](change-feed.md)
- [Copysets, and how shards reach them](copyset-placement.md)
- [Cells: two prompt peers, and many receivers of a repair](cell-placement.md)
- [Regions, zones and machines](failure-domains.md)
- [Serving while a minority of the disks is full](full-minority.md)
- [One allocator for disk space](disk-allocator.md)
- [Export, count and verify at any size](bulk-reads.md)
- [Splits and leadership transfers](leader-balancing.md)
- [Why 900 machines never settled](fleet-convergence.md)
- [1,000 nodes and 100,000 shards](thousand-nodes.md)
- [A tree for routes, short status reports, and routes on demand](route-tree.md)
- [Operations on every shard](sweeps.md)

## Tests and reviews

- [Preparing the code for several redesigns at once](groundwork-of-0.14.0.md)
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
- [Test results before release 0.2.0](results-of-0.2.0.md)
- [Results of release 0.9.0](results-of-0.9.0.md)
- [Results of release 0.13.0](results-of-0.13.0.md)
- [Performance runs before release 0.2.0, and of 853ecdd](past-performance-runs.md)
- [Review of replication and the cutoff fence](replication-review.md)
- [Contradictions in the manual](contradictions.md)
- [A short manual, and its plot of latency against load](short-manual.md)
- [Untried leads](untried-leads.md)

## Measurements

- [The baseline](baseline.md)
- [What the bug fixes cost together](cost-of-the-fixes.md)
- [The reproductions of earlier bugs, run again](regression-suites-of-0.12.0.md)
- [The reproductions of earlier bugs, run again for 0.13.0](regression-suites-of-0.13.0.md)
- [Operating points, and PostgreSQL as the peer](operating-points.md)
- [Where the time goes in release 0.13.0](time-table-0.13.0.md)
- [Where the time goes in release 0.14.0](time-table-0.14.0.md)
- [Release 0.14.0 against 0.13.0 on one machine](time-table-0.14.0-local.md)
- [Release 0.14.0 with large shards, against 0.13.0](results-of-large-shards.md)
- [Release 0.14.0 with direct reads, against 0.13.0](results-of-direct-reads.md)
- [How much room a primary needs](room-for-a-burst.md)
- [Where the time goes with large shards, on 21 machines](time-table-large-shards.md)
- [Where the time goes on 120 machines, and where they break](time-table-120-machines.md)
- [The memory of the simulation's seeds](memory-of-the-seeds.md)
- [Trial of the promises, the manual and every scenario](trial-of-the-promises.md)
- [One unreported failure in a run without faults](unreported-failure.md)
- [Choosing the loads for the comparison with etcd](etcd-comparison.md)
- [What real machines revealed](real-machines.md)
- [Release 0.1.0 on many machines](fleet-of-0.1.0.md)
- [Releases 0.7.0 and 0.8.0 on 120 machines](fleet-of-0.8.0.md)
- [Release 0.14.0 on 960 nodes with 100,000 shards](fleet-of-0.14.0.md)
