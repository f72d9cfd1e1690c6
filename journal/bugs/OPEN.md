# Open bugs

The groups are ordered worst first. Each bug's link gives the cause and a test that is [expected to fail](../../docs/internals/testing.md). For an unfixable bug, it argues that no fix is possible.

<!-- The rest is generated from journal/bugs by: go run ./internal/knownbug/lists/update -->

## Lost data and wrong answers

| Trigger | Effect | Workaround | Bug |
|---|---|---|---|
| You import another cluster's export, and that cluster has deleted one of its rows since | The row returns | Repeat those deletions | [partly fixed](import-restores-deleted-rows.md) |
| A counter is incremented while a purge of it is in progress | Its total keeps the purged increments | Purge with a seal. `since <= cutoff` identifies such a total. | [unfixable](known-counter-keeps-purged-adds.md) |
| A node of release 0.1.0 or 0.2.0 was given a file of the same node ID in another cluster, and is its shard's only voter or was upgraded by an earlier release | It serves that cluster's rows | Restore only whole data directories; with several voters, run `verify` | [partly fixed](known-foreign-file.md) |
| `recover` or a restore forgets the name of a purge, such as an interrupted one, and you rerun that purge after `recover finish` | The rerun takes a new cutoff, and removes newer rows | Rerun such purges with their first `--cutoff` before `recover finish`. | [partly fixed](recovered-directory-loses-names.md) |
| `recover` runs with an old copy of a disk, while the missing nodes still serve behind a partition and write no backup | They accept writes until they see the recovery in the backups, and the recovered cluster never gets those writes | Stop the missing nodes before `recover` | [partly fixed](recovery-partitioned-history.md) |
| An import or an undo gives a key of a named batch another value with the same timestamp, and you rerun the batch after `--history` | The identical rerun can be refused, and then writes nothing | The error names the committed purge. Do not repeat it under another name. | [partly fixed](rerun-refused-after-import.md) |
| The backup repository refuses the node that records purges, and answers its substitute slowly | If the cluster is lost then, a restore can miss purges that are over 30 s old | Repair the node that `status` names | [partly fixed](slow-calls-delay-ledger.md) |

## Erasure and access

| Trigger | Effect | Workaround | Bug |
|---|---|---|---|
| A node is down, and a shard has recently merged, lacks a leader or has a purged bound | Receipts of keys that the node never held wait for it | Start the node, or declare its disk destroyed | [open](absent-node-delays-other-receipts.md) |
| The home shard of a cross-shard write loses its quorum as the write is acknowledged, and a row of that write in a healthy shard is purged. With any shard of the write, the same holds for its keys and adds. | The value stays on the home shard's replicas that missed the decision, past the erasure deadline; the receipt is not `erased` meanwhile | Restore the quorum | [partly fixed](acknowledged-value-stays.md) |
| A node starts with a damaged log segment after a reboot, or restarts again before the repair | Every erased purge is `committed` until the repair, and is then dated late | Keep the first `erased_timestamp` as evidence | [partly fixed](damaged-log-reverts-receipts.md) |
| A person is erased by the manual's script, and then `import --undo` or a restore undoes a purge that had left `--history` before that | His rows in that span return | After such an undo, repeat the script under a new batch name | [partly fixed](erased-person-returns-with-undo.md) |
| All machines are off until shortly before a deadline, or one of two nodes has a wrong clock | Erasure is late by up to an hour, or by the clock's error | Leave a margin in `--erasure-deadline` | [partly fixed](erasure-late-after-outage.md) |
| After a power loss, a shard merges with one that was idle or down, the merge cannot record the receipts of that time, and `recover` follows before that time is erased | Its intact purges of that time are `given_up` | Repeat those purges. | [partly fixed](idle-merge-gives-up-purges.md) |
| A snapshot, as for a corrupt replica, outlasts `--erasure-deadline`, or a shard has no leader because three nodes lack its manifest | Receipts of other shards wait for the snapshot. Their purged rows also stay in the logs of those nodes, if the shard has a large log or no leader | Raise `--snapshot-rate` or the deadline; put the files back, or recover the shard | [partly fixed](kept-log-delays-erasure.md) |
| A retention policy removes the rows from which a shard's bound was taken | The policy's receipts keep that key prefix until they expire | Keep personal data out of keys, or shorten the retention of receipts. | [open](known-bound-in-policy-receipt.md) |
| A recovery from damaged or old disks, if neither a backup ledger nor a member's disk has a recent revocation | The revoked user has access again | Attach a repository. Check `role list` at once after `recover`. | [partly fixed](known-recovery-loses-hold-and-revocation.md) |
| A disk fills while two shards share a table from before cluster version 7, and the part of each exceeds the free space | Erasure waits, and the receipt names the node but not its disk | Free space on that node | [partly fixed](large-shard-blocks-erasure.md) |
| Most clocks of one node's peers are behind for longer than a policy's lag, or while a node starts | All earlier rows under a policy, and backup files, expire later by up to the step, at most by `--keep`; only rows raise an alert | Remove due rows with `delete-range --written-before`. | [partly fixed](local-clock-step-delays-all-retention.md) |
| `recover` has left a shard unavailable, and the last row with the next shard's start key as a prefix is deleted | That key stays on the disks, and purges from it to the next remaining row do not become `erased` | Export into a new cluster | [open](lost-shard-keeps-next-bound.md) |
| `recover` has left a shard unavailable, and a node lacks its table or manifest, or its last replica has a write across shards, a seal, a hold or a merge | Purges of other shards do not become `erased` | Empty the node that the receipt names and declare it destroyed (untested), or export into a new cluster | [partly fixed](lost-shard-replica-blocks-erasure.md) |
| One purge covers a thousand shard bounds, or a hundred on slow disks, with an `--erasure-deadline` of under a minute | It is erased after its deadline; the receipt says so | Allow for one merge per bound in the deadline. The default of 24 hours does. | [partly fixed](many-bounds-miss-deadline.md) |
| The repository fails, a shard is down until shortly before a purge's deadline, and it then splits or its nodes restart | That purge is erased up to a minute late | Leave a minute's margin in `--erasure-deadline` | [open](new-replica-repeats-backup-wait.md) |
| All machines are off together | Earlier rows under a policy, and backup files, expire later by the outage's length; only rows raise an alert | Remove due rows with `delete-range --written-before`. | [unfixable](outage-delays-retention.md) |
| A row is purged while a scheduled base of its shard is in progress, or it starts a shard whose base is older than the previous shard's; or one shard's base takes longer than `--every` | The repository can keep its key, without the value, beyond `--keep`: by up to `--every` in the first two cases, and indefinitely in the third | Keep personal data out of keys. For the third case, choose `--every` well above the time to read one shard at `--backup-rate`. | [partly fixed](purged-bound-outlives-keep.md) |
| A recovery leaves a shard lost, or its plan cannot be trimmed for a rarer reason, and the row from which a shard's bound was taken is deleted later | Each node's file `recovery` keeps that key prefix | Export and import into a new cluster. | [partly fixed](recovery-plan-keeps-bound.md) |
| After a restore, a shard's tombstone budget is full, and one tenant's policies have used the reserve that restored policies share | Other restored policies there remove no rows, for up to `--history` | Set the policy again | [open](restored-policies-share-reserve.md) |
| An operator chose a shard's bound at a row's key, and the row was deleted before cluster version 4 | The bound keeps that key | Run `tidemark shard merge`. | [partly fixed](split-key-outlives-erasure.md) |
| A shard takes a write before its leader has first reached the directory. Then another machine leads that has restarted or had not applied the write, or over 32 boots log such writes | All retention is late for one `--keep`, by the time from that write until that restart or election | After a restart of all nodes, restore the directory's quorum before clients write. | [partly fixed](stored-offset-delays-retention.md) |
| A shard without a quorum has an unfinished write | No purge is reported `erased` | Restore the quorum | [partly fixed](unrelated-failure-delays-erasure.md) |
| A node on a restored disk stops before it reaches the cluster | Receipts say `erased` while that disk holds the rows | Let the node run, or destroy the copy | [unfixable](unreported-restored-disk.md) |

## Outages and crashes

| Trigger | Effect | Workaround | Bug |
|---|---|---|---|
| A shard's only node loses a table or its manifest | The shard stays unavailable, also after `accept-data-loss`; for the directory, `export` fails too | Restore the file, or export or scan the other shards | [open](accepted-loss-dead-shard.md) |
| A bad sector is under a precondition's row, the log, the manifest or a table's index | The node stops, possibly at every start | Replace the disk | [partly fixed](bad-sector-exit.md) |
| A process of root fills an ext4 volume, and the node runs as another user | The node loses its ballast, cannot purge, and does not start again | Free space; prevent it with `tune2fs -m 0` or a dedicated volume | [open](ballast-lost-to-reserved-blocks.md) |
| A shard has over 256 unresolved keys or spans, because their home shard is unavailable | The keys between them get no new base | Restore the other shard's quorum. Change files continue the earlier base. | [partly fixed](base-waits-for-unresolved-write.md) |
| A voter misses the end of a merge and a later split of the merged keys, and two other voters are down | The split's child elects no leader | Start the other voters, or run `tidemark recover`. | [open](child-after-missed-merge-unproven.md) |
| All nodes lose power, and return with one link cut | A shard whose newest log is at an end of that link elects no leader | Repair the link | [open](cut-link-blocks-election-after-power-loss.md) |
| `upgrade finalize` fails after some nodes have stored the version | Those cannot return to the earlier release | Repair the cause, and finalize again | [open](failed-finalization-blocks-rollback.md) |
| About 1,000 forwarded reads of 4 MiB rows start at once, on a shard whose recent results were small | A node of 256 MiB can exceed that | Read fewer at once | [partly fixed](forwarded-read-memory.md) |
| Thousands of HTTP connections or unfinished handshakes stay open | No budget bounds their memory | Restrict access to the port, or lower the limit of open files | [open](http-connections-uncharged.md) |
| Several batches across shards, each of about 100,000 keys or more, are unfinished at once | Replicas can exceed `--memory` | Write smaller batches, or one at a time | [partly fixed](known-batch-memory.md) |
| A shard loses its quorum during a write that also covers another | Latest reads of those keys wait on the healthy shard | Read at an earlier timestamp | [unfixable](known-blocked-reads.md) |
| A shard has no quorum or is overloaded as a purge begins | The purge fails with `CUTOFF_TIMEOUT`, and removes nothing | Repeat it | [unfixable](known-cutoff-timeout.md) |
| The writes of 30 s, each with a new client ID, or writes with IDs ahead of the clocks, have more results than `--memory` holds | Nodes exceed `--memory` | Reuse client IDs, as the clients do | [partly fixed](known-tombstone-memory.md) |
| One voter is down and two others reboot | The shard waits although four voters run | Start the fifth, or `recover` | [unfixable](known-two-reboots.md) |
| The directory is unavailable | The backups' ledger stops, and `backup verify` cannot tell that later change files are missing | Restore its quorum | [open](ledger-needs-directory.md) |
| `recover --destroyed-nodes` leaves out the home shard of an unfinished write across shards | Latest reads and exports of its keys in the intact shards time out for ever | Read the other keys, or use `--at` a time before the failure, which omits the later writes | [open](lost-shard-blocks-intact-export.md) |
| After a power loss, a shard returns later than its neighbor, their deleted bound is due for erasure, and no change file is written for a sixteenth of the time between `--history` and `--erasure-deadline` | The delay cannot be restored, nor the default until a new base | Wait for the new base. | [partly fixed](merge-breaks-backup.md) |
| A node panics | Its last log records can be missing; the stack trace is not affected | None | [open](panic-loses-log-records.md) |
| A Python process forks while a `Client` is open | The child cannot use any `Client` | Use `spawn` or `forkserver` | [partly fixed](python-fork-unusable.md) |
| A client resends a cross-shard batch of about 800,000 keys to nodes that are short of CPU | Nodes of 256 MiB reach 1.8 times `--memory`, although the batch is refused | Write smaller batches | [open](resent-batch-memory.md) |
| All voters' disks are full, large purges continue until one is refused, and the nodes then restart about 15 times or more | A node exhausts its ballast and does not start, or reads time out | Free space on that volume | [partly fixed](restarts-exhaust-ballast.md) |
| Writes with new client IDs exceed the budget of results; after splits and a restart, each part counts all of its parent's | A retry after 30 s gets `REQUEST_EXPIRED`, so its outcome stays unknown | Reuse client IDs, as the clients do, or raise `--memory` | [open](result-evicted-before-retry.md) |
| The writer runs, and each request of the restoring cluster to the repository takes about 2 s or more | It loads the ledger, but [cannot take it over](slow-take-over-never-fences.md) | Stop the writer first | [partly fixed](slow-reader-never-loads-ledger.md) |
| The writer runs, and each request of the restoring cluster to the repository takes about 2 s or more | `--take-over --fence-running-writer` does not finish, although [its load of the ledger does](slow-reader-never-loads-ledger.md) | Stop the writer first | [open](slow-take-over-never-fences.md) |
| A follower is too slow for its shard's load | Its catch-up does not finish, so purges neither free nor erase its rows | Add a node, or lower the load or `--split-size` | [partly fixed](snapshot-needs-disk-space.md) |
| Two full disks of a shard have no space for its new rows, and then a third node fails | The shard stops, including its latest reads | Free space on one of those disks, or bring the third node back | [partly fixed](spent-followers-block-failover.md) |
| A user gets its role after other tenants have filled the holds, or over about 600 users may create holds and some fill them | That user's holds and exports are refused | Release holds, or create the hold as an administrator | [partly fixed](tenants-fill-holds.md) |
| Any shard lacks a quorum | Imports with a job older than `--history`, or without an as-of time, time out in healthy shards too | Repeat the import once that shard serves | [open](unrelated-shard-blocks-import.md) |

## Slow operations

| Trigger | Effect | Workaround | Bug |
|---|---|---|---|
| The whole repository fails, works for under a second, and fails again | Some nodes warn that they cannot write, and bases in progress can restart | None | [partly fixed](cached-probe-restricts-node.md) |
| The visibility indexes of several shards exceed their budget | Scans of old timestamps stay over 10 times slower | Raise `--memory` | [open](idle-shard-drops-history.md) |
| A shard with a large log has no leader because three nodes lack its tables, and other shards take writes | Their writes pause for seconds while that log is copied, and the copy takes memory outside the budgets | Put the files back, or recover the shard | [partly fixed](kept-log-rewrite-memory.md) |
| All nodes pause for a second under 1,000 clients, near capacity | Writes stay slow for 6 to 10 s | Leave spare capacity | [open](known-pause-recovery.md) |
| Each of many range deletes hides over 16 versions, and a replica has not indexed them at its promotion, merge, snapshot or replay; or an index nearly fills its budget | The first scans, or those of old timestamps, are over 10 times slower | The background indexes the span; raise `--memory` for old timestamps | [open](large-span-outruns-index.md) |
| Stalled consumers of a backlog of large rows fill a node's feed memory, and another feed is over 2 s behind | That feed catches up slowly, one row for each poll; a row above its share of the budget waits 30 s or more | Disconnect the stalled consumers, or use another node | [partly fixed](late-feed-waits-for-stalled-catch-ups.md) |
| A few hundred callers each wait for their response, and one node stays paced after a common attempt | Their rate falls to as little as a third, for up to 8 s | Keep more calls in flight, or set `--cycle-interval` to 0 | [open](paced-neighbor-throttles-waiting-callers.md) |
| A shard's changes since its base far exceed 128 MiB, or 6% of `--memory` if that is less | A restore's time grows with their square | Take bases more often, and one after a bulk load; restore on nodes with at least 3 GiB | [open](restore-time-quadratic.md) |
| A leader fails while every disk takes seconds to sync | The election takes about ten syncs | None | [open](slow-disk-election.md) |
| Single operations on three `tables/` volumes of a shard keep taking over 2 s | `status` alternates between `AVAILABLE` and `UNAVAILABLE` | Lower the load, or use faster volumes | [partly fixed](slow-tables-flapping.md) |
| A client stops sending within a message of several MiB | Other large messages to that node wait for seconds | Send smaller batches | [partly fixed](stalled-message-delay.md) |

## Gaps in the tests

| Trigger | Effect | Workaround | Bug |
|---|---|---|---|
| A write has an unknown outcome, or a precondition fails | The checker can miss a lost row, and does not check failed preconditions | None | [partly fixed](checker-unknown-outcomes.md) |
| The two largest chaos scenarios run | They have not passed | None | [open](large-scenarios-unproven.md) |
| A history is longer than the bounds of the exhaustive check of rejoin | The check omits it | None | [partly fixed](rejoin-check-bounds.md) |
