# Bugs

Each file has a title and a `State:` line. An open, partly fixed or unfixable bug also has the four list items `Group:`, `Trigger:`, `Effect:` and `Workaround:`.
[Open bugs](OPEN.md) lists those by group.

<!-- The rest is generated from journal/bugs by: go run ./internal/knownbug/lists/update -->

| Bug | State |
|---|---|
| [An abandoned merge of a purged bound makes an erasure late](abandoned-merge-delays-erasure.md) | fixed |
| [An abandoned purge with a seal removed the rows written since](abandoned-sealed-purge.md) | fixed |
| [A named purge that was refused after an abort kept its name and cutoff](aborted-purge-keeps-name.md) | fixed |
| [A file that was absent for one start erased the intact log](absent-file-erases-log.md) | fixed |
| [During a remount, receipts say that no backup has their rows](absent-mount-clears-receipts.md) | fixed |
| [After an absent node returns, a purged bound waits for a whole system history](absent-node-delays-erasure.md) | fixed |
| [A stopped node delays the receipts of keys that it never held](absent-node-delays-other-receipts.md) | open |
| [A shard stays unavailable after its only node accepts the loss of a table](accepted-loss-dead-shard.md) | open |
| [A read on the loop waits for the disk to update a table's access time](access-time-stalls-loop.md) | fixed |
| [An unfinished cross-shard write keeps its purged values while a shard has no quorum](acknowledged-value-stays.md) | partly fixed |
| [Idle connections of admin take a node above its memory](admin-connections-unbounded.md) | fixed |
| [An advertised address kept a trailing carriage return](advertise-whitespace.md) | fixed |
| [`tidemark.aio` sends queued calls to a successor](aio-queued-call-reaches-successor.md) | fixed |
| [A call of `tidemark.aio` can take twice its timeout](aio-timeout-doubles.md) | fixed |
| [After `recover`, the rerun of a half-lost purge answered "Already run" if its receipt was lost too](already-run-after-partial-loss.md) | fixed |
| [No alert preceded the expiry of an authority](authority-expiry-metric.md) | fixed |
| [`backup create` and `backup restore` never ended after a `recover`](backup-command-hangs-after-recover.md) | fixed |
| [A backup loaded with `--overwrite` before an import's undo keeps purged rows](backup-overwrite-before-undo.md) | fixed |
| [A backup brought back the rows that an import had undone](backup-restores-undone-rows.md) | fixed |
| [The wait for change files made an erasure late that an outage had left in time](backup-wait-misses-erasure-deadline.md) | fixed |
| [A bad sector under a read, a snapshot or a precondition stops the node](bad-sector-exit.md) | partly fixed |
| [A split for balance divided a hot channel, so all of its pages crossed shards](balance-split-divides-hot-channel.md) | fixed |
| [The ballast frees nothing once root has filled an ext4 volume](ballast-lost-to-reserved-blocks.md) | open |
| [A base that followed a purge stored purged keys](base-stores-purged-keys.md) | fixed |
| [A base of a healthy shard waits for its unresolved writes](base-waits-for-unresolved-write.md) | partly fixed |
| [The bisection of an undo's holds filled its user's quota](bisection-exhausts-quota.md) | fixed |
| [Reads of an unresolved key delay the other keys of its healthy shard](blocked-reads-delay-healthy-keys.md) | fixed |
| [A blocked standard error stopped the node](blocked-standard-error.md) | fixed |
| [The merge of a deleted bound copies the rows of a later purge](bound-merge-copies-purged-rows.md) | fixed |
| [The merge of a purged bound moves new rows to fewer voters](bound-merge-lowers-voter-count.md) | fixed |
| [One unflushed live row keeps a purge from freeing a nearly full disk](buffered-row-blocks-reclamation.md) | fixed |
| [Nodes hand over their leaderships if the whole repository fails twice within a second](cached-probe-restricts-node.md) | partly fixed |
| [A hold or administration call took effect after its caller's revocation](call-after-revocation.md) | fixed |
| [Close did not end calls on holds, seals and receipts](calls-after-close.md) | fixed |
| [Reads that reached their deadline leaked the response budget](cancelled-read-leak.md) | fixed |
| [A purge without a fence took effect after its half-closed stream was cancelled](cancelled-stream-purge.md) | fixed |
| [The catch-up of a returning zone delays all commits](catch-up-delays-commits.md) | fixed |
| [A catch-up stayed paced although commits waited for it](catch-up-paced-behind-stalled-disks.md) | fixed |
| [The default `--memory` ignored `memory.high`](cgroup-memory-high.md) | fixed |
| [All versions of one key go into one change file](change-file-unbounded.md) | fixed |
| [`CheckPurge` contradicted `Write` for a named batch](check-purge-mutations.md) | fixed |
| [The checker can miss a lost row, and does not check failed preconditions](checker-unknown-outcomes.md) | partly fixed |
| [The retries of a checkpoint spend the space for a node's next start](checkpoint-retries-fill-disk.md) | fixed |
| [A voter that missed the end of a merge gets a later child as unproven](child-after-missed-merge-unproven.md) | open |
| [A node that returned after a recovery stopped at the next split](child-overlaps-widening-parent.md) | fixed |
| [One recovery gave up a split and also recovered its child](child-survives-given-up-split.md) | fixed |
| [Commands fixed their cutoff after dialling](cli-dial-cutoff.md) | fixed |
| [The Go client's bypass of a former leader never expires](client-old-bypass.md) | refuted |
| [After a `recover`, Go clients could freeze a shard's route](client-stuck-after-recover.md) | fixed |
| [A busy Go client keeps retrying at a deposed leader](client-stuck-on-deposed-leader.md) | fixed |
| [A node that started with its clock after the year 2157 hung once the clock was corrected](clock-after-2157.md) | fixed |
| [When clocks that were behind are corrected, retention removes young rows](clock-return-removes-young-rows.md) | fixed |
| [A long round trip gave no clock reference](clock-round-trip.md) | fixed |
| [A brief forward step of most clocks deletes every earlier backup](clock-step-deletes-backups.md) | fixed |
| [After a brief forward step of most clocks, the default restore omits later writes](clock-step-freezes-restore-point.md) | fixed |
| [While timestamps are ahead of the clocks, an unavailable shard does not count as stale](clock-step-hides-stale-span.md) | fixed |
| [After a forward step of most clocks and a restart, retention removes young rows](clock-step-removes-young-rows.md) | fixed |
| [Clocks that stay ahead on most nodes shorten the history for good](clock-step-shortens-history.md) | outside the fault model |
| [A copy of a cluster wrote to the original's repository](cloned-cluster-writes-repository.md) | fixed |
| [A closing gRPC connection read on without a slot](closing-connection-reads-unmetered.md) | fixed |
| [A purge among very compressible rows frees no space](compressible-rows-hide-garbage.md) | fixed |
| [A hold that is created as a restore starts makes it omit the backup's holds](concurrent-hold-drops-restored-holds.md) | fixed |
| [On nodes of 0.9.0, another undo makes a running live restore return purged rows](concurrent-undo-returns-unnamed-rows.md) | fixed |
| [S3's status 409 failed an upload that its own slow attempt would have completed](conditional-put-conflict.md) | fixed |
| [The console shows a purge as erased although a restore would return its rows, and eight smaller false reports](console-differs-from-commands.md) | fixed |
| [The console shows old, missing or wrong information](console-false-reports.md) | fixed |
| [The console kept listing an undone purge as overdue](console-lists-undone-purge-overdue.md) | fixed |
| [The console's search omitted a purge behind a page of wider ones](console-search-hides-purge.md) | fixed |
| [The copy of a damaged log left no room to catch up](copy-fills-disk.md) | fixed |
| [A split's child kept its corrupt parent from recovering](corrupt-child-blocks-recover.md) | fixed |
| [A corrupt child of a given-up split was never removed](corrupt-child-remains.md) | fixed |
| [A shard whose three replicas found corruption after a split stays unavailable while its child serves](corrupt-parent-blocks-recover.md) | fixed |
| [A corrupt replica is never rebuilt on a disk that cannot hold it twice](corrupt-rebuild-space.md) | fixed |
| [One page of a count blocks a span with a rate limit](count-blocks-limited-tenant.md) | fixed |
| [An overdue receipt did not name the node that kept restarting](crash-loop-receipt.md) | fixed |
| [A policy that overlapped an exemption inside a lost shard removed it from the backups](crossing-policy-drops-exemption.md) | fixed |
| [After a power loss, one cut link keeps a shard without a leader](cut-link-blocks-election-after-power-loss.md) | open |
| [One cut link keeps a cluster restore from finishing](cut-link-blocks-restore.md) | fixed |
| [Cut links keep the source of a merge, and its rows past the erasure deadline](cut-link-keeps-merged-source.md) | fixed |
| [A primary with a cut link kept its claim](cut-link-keeps-primary.md) | fixed |
| [A voter that reaches no other voter of a shard uses no relay](cut-off-voter-never-relays.md) | fixed |
| [Cutoffs wait behind the large multi-gets of their connection](cutoff-behind-large-reads.md) | fixed |
| [Cutoffs waited behind the large writes of their connection](cutoff-behind-writes.md) | fixed |
| [Many new clients in one busy process missed their cutoffs](cutoff-timeouts-after-a-preload.md) | fixed |
| [One damaged byte in a node's log returns every erased receipt to `committed`](damaged-log-reverts-receipts.md) | partly fixed |
| [A damaged replica made an earlier recovery replace a later one](damaged-replica-changes-history.md) | fixed |
| [One span without a base prevented the restore of the cluster](dead-shard-blocks-cluster-restore.md) | fixed |
| [A live undo waited for every shard](dead-shard-blocks-live-undo.md) | fixed |
| [Unavailable shards kept the later keys from getting a base](dead-shards-starve-bases.md) | fixed |
| [`debug` commands failed on a read-only mount](debug-read-only-mount.md) | fixed |
| [`debug table` passed corrupt filter blocks](debug-table-filters.md) | fixed |
| [A decommission is accepted although the only spare node has no space](decommission-ignores-full.md) | fixed |
| [`node decommission` succeeds while an unreachable node holds rows](decommission-returns-unerased.md) | fixed |
| [An abandoned decommission started after its cancellation](delayed-decommission.md) | fixed |
| [An abandoned drain, move or transfer undid a later one](delayed-drain-cancel.md) | fixed |
| [A delayed creation restored a released hold](delayed-hold-create.md) | fixed |
| [A delayed release removed a later legal hold](delayed-hold-release.md) | fixed |
| [An abandoned attempt of an import fills keys that were purged after it](delayed-import-fills-purged-key.md) | fixed |
| [An abandoned attempt of a load stores rows that the call reported as sealed](delayed-load-after-seal.md) | fixed |
| [A delayed report makes a healthy node count as a restored disk](delayed-report-regression.md) | fixed |
| [An abandoned assignment restored a revoked user](delayed-role-assign.md) | fixed |
| [An abandoned change of the purge settings undid a later one](delayed-settings-change.md) | fixed |
| [An undo whose hold was denied for its age opened a connection for each key](denied-holds-exhaust-connections.md) | fixed |
| [A tenant's undo marked a purge whose rows a denied, newer purge kept out](denied-purge-hides-marked-rows.md) | fixed |
| [A refused change of seals or holds had been applied](denied-seal-applied.md) | fixed |
| [A named purge with a seal was reported as denied although it could hold its name](denied-sealed-purge-keeps-name.md) | fixed |
| [A former leader of the directory clears the error in the status of backups](deposed-leader-clears-backup-error.md) | fixed |
| [A purge with several preconditions passes the size limit on a deposed leader's rows](deposed-leader-skips-size-check.md) | fixed |
| [A destroyed node's report is forgotten if its replacement joined earlier](destroyed-disk-forgotten.md) | fixed |
| [A destroyed node keeps a purged bound from being merged away](destroyed-node-blocks-erasure.md) | fixed |
| [A node forgot that it was declared destroyed](destroyed-state-unsaved.md) | fixed |
| [Declaring a disk destroyed ended the alert for its missing replicas](destroyed-voter-metric.md) | fixed |
| [A destroyed node stayed a voter of a small cluster for good](destroyed-voter-remains.md) | fixed |
| [After `backup detach`, a receipt said plain `erased` although a restore returned its rows](detach-hides-restorable-purge.md) | fixed |
| [A volume that was detached from a running node cost it its log](detached-volume-erases-log.md) | fixed |
| [A direct read ignored replica_node_id](direct-replica-ignored.md) | fixed |
| [The directory of 960 nodes kept no leader during an erasure](directory-overloaded-by-reports.md) | fixed |
| [A replica whose tables were discarded for a snapshot reopened without its last vote](discarded-tables-lose-vote.md) | fixed |
| [A node that is cut off from a shard uses no relay if one of its voters is its peer](down-peer-disables-relay.md) | fixed |
| [`node drain` and `status` count a voter whose disk takes no log entries](drain-counts-full-disk.md) | fixed |
| [Readiness and drains counted a missing replica as healthy](drain-missing-replica.md) | fixed |
| [A snapshot from before a recovery replaced a kept log](earlier-epoch-replaces-kept-log.md) | fixed |
| [Below cluster version 4, a live restore ignored a named purge of a named policy](earlier-policy-purge-ignored.md) | fixed |
| [A change file that was missing at a take-over counts as missing after it has returned](earlier-writer-gap-stays.md) | fixed |
| [An edit between a purge's cutoff and its commit survives the purge](edit-survives-purge.md) | refuted |
| [An empty `endpoint` sends the backups to Amazon S3](empty-endpoint-selects-aws.md) | fixed |
| [An empty `value_hex` replaced a line's value by nothing](empty-hex-drops-value.md) | fixed |
| [One start with an unmounted volume erased the log](empty-tables-erases-log.md) | fixed |
| [A node with two empty volumes recorded no loss](empty-volumes-undetected.md) | fixed |
| [One kill in the election that raises an epoch left nodes unready, or a shard unavailable](epoch-election-kill.md) | fixed |
| [One wrong clock let an earlier recovery replace a later one](epoch-wrong-clock.md) | fixed |
| [A neighbor's hold copied the keys of purged rows into the directory](erased-key-in-directory.md) | fixed |
| [An undo returned the messages of an erased person](erased-person-returns-with-undo.md) | partly fixed |
| [An erased person's words stay in the receipt, and return with a restore](erased-person-words-remain.md) | fixed |
| [A lookup that overlapped a receipt's expiry reported a later time of erasure](erased-time-at-expiry.md) | fixed |
| [A restored held purge was reported as erased at a time before the restore](erased-time-before-restore.md) | fixed |
| [The time of erasure ignores a restored disk](erased-timestamp-restored.md) | fixed |
| [The recipe for erasing one person deletes other people's messages](erasing-person-deletes-other-messages.md) | fixed |
| [A damaged table removes the erasure lag, and ends its alert](erasure-alert-absent.md) | fixed |
| [Erasure misses its deadline after an outage of all nodes that ends before it](erasure-late-after-outage.md) | partly fixed |
| [The erasure of one person left messages whose author entries were gone](erasure-misses-expiring-messages.md) | fixed |
| [The erasure of a person missed the versions of a shard with older history](erasure-misses-rows-of-lagging-shard.md) | fixed |
| [The manual's erasure of one person reports success after a failed scan](erasure-recipe-skips-failed-scan.md) | fixed |
| [The erasure of one person skipped channels with Korean or emoji names](erasure-skips-korean-channels.md) | fixed |
| [The time of erasure moves past the deadline after an outage](erasure-time-regression.md) | fixed |
| [The erasure of a person missed versions if a node that is cut off listed the shards](erasure-uses-stale-shards.md) | fixed |
| [An expired stream returns to the catalog, and is then reported missing](expired-stream-reported-missing.md) | fixed |
| [An export to a closed pipe kept its hold](export-closed-pipe.md) | fixed |
| [A failed resume corrupted a running export](export-concurrent-resume.md) | fixed |
| [A power loss could remove a finished export](export-directory-unsynced.md) | fixed |
| [An export lost its hold with its one endpoint](export-hold-one-endpoint.md) | fixed |
| [`import` refuses an export that has an origin before March 1973](export-of-early-origin-not-importable.md) | fixed |
| [A running export recreated its released hold](export-recreates-hold.md) | fixed |
| [A silent leader misdated an export](export-silent-leader.md) | fixed |
| [A simulated fault outlasted the end of the faults](extension-outlasts-faults.md) | fixed |
| [A finalization that fails halfway keeps some nodes from rolling back](failed-finalization-blocks-rollback.md) | open |
| [A feed's catch-up on one often rewritten row takes quadratic time](feed-catch-up-quadratic.md) | fixed |
| [Steady consumers of a backlog are evicted, and repeat the same rows](feed-eviction-livelock.md) | fixed |
| [An open feed stays silent after a restore at the same addresses](feed-hangs-after-restore.md) | fixed |
| [A feed on a slow link repeats one response for ever](feed-livelocks-on-slow-link.md) | fixed |
| [A feed stays silent on a node that reaches none of its shard's voters](feed-stalls-on-cut-off-node.md) | fixed |
| [A feed that cannot start stops other calls of an asyncio client](feed-start-blocks-client.md) | fixed |
| [A client's write commits below a timestamp that it has received from its feed](feed-timestamp-not-ordered.md) | fixed |
| [Idle feeds take the memory of all calls](feeds-block-imports.md) | fixed |
| [`recover` mistook another cluster's writes for those of missing nodes](fenced-cluster-cannot-recover.md) | fixed |
| [`recover finish` refused a restore that had just completed](finish-refuses-completed-restore.md) | fixed |
| [`recover finish` did not compare the shards' policies if the cluster version was lost](finish-skips-policies-after-lost-version.md) | fixed |
| [The loss of a stream's first change file goes unnoticed](first-change-file-missing.md) | fixed |
| [Three wrong clocks of a large cluster set a restarted node's time](first-clocks-of-large-cluster.md) | fixed |
| [A policy removes young rows if all nodes restart with stepped clocks before the clock history is first stored](first-policy-precedes-clock-history.md) | fixed |
| [The first `recover` failed after one of two nodes had rebooted](first-recover-fails.md) | fixed |
| [The first scan after a restart or split precedes the visibility index](first-scan-outruns-index.md) | fixed |
| [A cluster of five shrank to four voters](five-nodes-shrink.md) | fixed |
| [Five new voters became four if the directory's leader was lost at once](five-voters-shrink-early.md) | fixed |
| [Five voters became four after an address was reused](five-voters-shrink.md) | fixed |
| [A follower's report marks a kept bound again, and stalls erasure](follower-marks-kept-bound-again.md) | fixed |
| [A purged bound that only the followers have marked is erased late](followers-mark-delays-erasure.md) | fixed |
| [A node exits if another program fills its disk](foreign-full-disk-exit.md) | fixed |
| [A repaired or restored node forgot its removed replicas](forgotten-replica-removal.md) | fixed |
| [The simulation expected a former sole voter to start on an old disk by itself](former-sole-voter-restored.md) | fixed |
| [Disks from when a cluster had one or two nodes served again after it had grown](former-sole-voter-serves.md) | fixed |
| [Many forwarded reads of large rows exceed the memory limit](forwarded-read-memory.md) | partly fixed |
| [The Go client stopped forwarding through its endpoint while a shard had a learner](forwarding-stops-during-move.md) | fixed |
| [With a short `--every`, the last keys never got a base](frequent-bases-starve-last-keys.md) | fixed |
| [Point deletes on full disks pause the applies, and then nothing can free space](full-disk-apply-pause.md) | fixed |
| [A latest scan of several shards fails while a majority's disks take no log entries](full-disk-first-page.md) | fixed |
| [A full leader hands over although no quorum has space, and latest reads stop](full-disk-handover.md) | fixed |
| [One node below its disk reserve keeps a purged shard bound on every node](full-disk-keeps-purged-bound.md) | fixed |
| [A node could not start if its manifest was larger than its free space](full-disk-manifest-restart.md) | fixed |
| [Point deletes on a full disk make followers exit, and they cannot start again](full-disk-node-exit.md) | fixed |
| [A full follower with many receipts loses space with each restart](full-follower-cannot-checkpoint-receipts.md) | fixed |
| [A nearly full leader keeps its shards and blocks latest scans that another leader could serve](full-leader-blocks-scans.md) | fixed |
| [A full leader spends the space for its next start, and then cannot start](full-leader-cannot-restart.md) | fixed |
| [A successor whose repository refuses writes serves only the user admin](full-repository-locks-out-users.md) | fixed |
| [A full repository never expires a file again](full-repository-never-expires.md) | fixed |
| [A merge of tables that cannot fit is repeated for ever, and takes the whole reserve each time](futile-merge-fills-disk.md) | fixed |
| [Rewrites that could not fit kept a full disk full](futile-rewrites-keep-disk-full.md) | fixed |
| [A legal hold with a future timestamp ruins every backup](future-hold-ruins-backups.md) | fixed |
| [One 404 for an intact change file becomes a permanent gap](gateway-404-permanent-gap.md) | fixed |
| [A voter that a given-up move had erased was not rebuilt](given-up-move-erased-voter.md) | fixed |
| [A `given_up` purge from the ledger lost its name](given-up-name-lost.md) | fixed |
| [The erasure metric omitted a `given_up` purge from the ledger](given-up-purge-not-counted.md) | fixed |
| [The console and the erasure metric pass over a given-up purge](given-up-purge-shown-erased.md) | fixed |
| [Erasure ignored a stopped node whose registration a recovery had given up](given-up-registration-ignored.md) | fixed |
| [A catalog of a given-up history refused a voter of the recovered shard](given-up-removal-trusted.md) | fixed |
| [Tokens that a recovery gave up refused later drains and transfers](given-up-tokens.md) | fixed |
| [A large Go batch got a late cutoff](go-late-cutoff.md) | fixed |
| [Each split of the merged shard restarts the erasure of a bound](growing-neighbor-delays-erasure.md) | fixed |
| [A gRPC purge at a paused node got a late cutoff](grpc-paused-cutoff.md) | fixed |
| [A queued gRPC purge got a late cutoff](grpc-queued-cutoff.md) | fixed |
| [The rerun of a batch whose puts a restore had lost answered `Already run`](half-applied-batch.md) | fixed |
| [A policy that a recovery had left in only some shards could not be set again if it began in a lost shard](half-applied-policy-cannot-be-set-again.md) | fixed |
| [Leadership passes through each node that has lost the repository, so a disaster loses over 30 s](handover-chain-exceeds-loss-bound.md) | fixed |
| [The nodes keep the bounds of a held span for as long as its backup](held-base-keeps-bound.md) | fixed |
| [The claim of a named purge expires before its receipt](held-claim-expired.md) | fixed |
| [Another user's hold turns a feed's history error into a denial](held-feed-permission-denied.md) | fixed |
| [A flush of a held shard lowers the watermark of every key](held-flush-regression.md) | fixed |
| [A load into a held, restored shard returned the rows of a purge that it did not name](held-load-ignores-undone-purge.md) | fixed |
| [A hold loses the receipt and name of a purge whose shard was ahead of the directory](held-name-expired.md) | fixed |
| [A restore could give a held tombstone the ID of another purge](held-tombstone-gets-other-id.md) | fixed |
| [A node decodes its log on one core when it starts](hidden-core-count.md) | fixed |
| [The first scan reads every loaded row that a purge hides](hidden-loaded-rows-slow-first-scan.md) | fixed |
| [After the history is raised, no shard evicts the stored results of writes](history-raise-results.md) | fixed |
| [A hold that is created on a full disk keeps purges of other rows from freeing it](hold-blocks-full-disk.md) | fixed |
| [A hold that was refused at the size limit stayed pending](hold-limit-pending.md) | fixed |
| [One tenant's holds blocked every export and legal hold](hold-quota-exhaustion.md) | fixed |
| [Any user could starve holds, exports and revocations](hold-release-contention.md) | fixed |
| [hold release ended a hold after it had reported a failure](hold-release-reported-unapplied.md) | fixed |
| [Holds let a tenant create shards without limit](hold-shard-count.md) | fixed |
| [Holds on 32 channels made the cluster refuse every purge of their tenant](holds-exceed-shard-limit.md) | fixed |
| [HTTP connections are charged to no memory budget](http-connections-uncharged.md) | open |
| [Commands used HTTPS_PROXY](https-proxy.md) | fixed |
| [Detaching does not free a cluster from a hung mount](hung-mount-survives-detach.md) | fixed |
| [A leader whose tables device hangs keeps its shard, and gets fail](hung-tables-reads.md) | fixed |
| [An export of an idle span was misdated](idle-export-timestamp.md) | fixed |
| [A recovery gives up intact purges after a power loss and a merge with an idle shard](idle-merge-gives-up-purges.md) | partly fixed |
| [The recipe for a consistent export could read the past](idle-read-timestamp.md) | fixed |
| [A Rejoin that a Current replica applied was not stored on an idle shard](idle-rejoin-unstored.md) | fixed |
| [With round trips of 20 ms, a paused leader made purges of idle shards time out](idle-shard-cutoff-timeout.md) | fixed |
| [An idle shard's index makes another shard's historical scans slow](idle-shard-drops-history.md) | open |
| [The container image has no root certificates](image-lacks-root-certificates.md) | fixed |
| [Returning a tenant to an export left it empty without a word](import-applies-undone-purge.md) | fixed |
| [An import's error for a bad line omitted the rows that a seal had refused](import-bad-line-hides-seal.md) | fixed |
| [Rows survived a purge during their import](import-concurrent-purge.md) | fixed |
| [An import of 2 million distinct new keys counted 14,336 as superseded](import-counts-retried-rows-superseded.md) | refuted |
| [An import keeps the rows of a purge whose cutoff precedes the export](import-early-cutoff-survives.md) | refuted |
| [A stalled import restored rows whose receipt had expired](import-expired-receipt.md) | fixed |
| [An import stopped with an unknown outcome after one leader failure](import-fails-after-failover.md) | fixed |
| [Import dropped new rows of a file without a header](import-headerless-dropped.md) | fixed |
| [`import` advised an as-of time that returned deleted rows](import-hint-skips-deletions.md) | fixed |
| [A full temporary disk left a chunk out of the undo](import-journal-full.md) | fixed |
| [An import restored the rows of a purge that was resolved below the read threshold](import-late-purge.md) | fixed |
| [`import --undo` marked a purge that covered no row of the file](import-marks-uncovered-purge.md) | fixed |
| [An import kept the buffers of every file](import-memory-grows-with-files.md) | fixed |
| [With a paused leader, an import took the shard's last write as the present](import-now-takes-old-time.md) | fixed |
| [An import that failed in an outage left purged rows](import-outage-keeps-purged.md) | fixed |
| [Undoing an import's write deleted a live row](import-overwrite-deletes-live.md) | fixed |
| [An import let a policy that it named remove the imported rows](import-policy-without-receipts-keeps-running.md) | fixed |
| [`import --undo` released its hold if it stopped between two marks](import-releases-hold.md) | fixed |
| [An import counted undone rows of a repeated key as imported](import-repeated-key-count.md) | fixed |
| [A row that an import restored survived a second purge](import-restore-survives-purge.md) | fixed |
| [Import restores rows whose deletion left no trace in the cluster](import-restores-deleted-rows.md) | partly fixed |
| [Import restored rows that a point delete had removed](import-restores-point-deleted.md) | fixed |
| [An import offered to skip rows that it had removed](import-resume-drops-rows.md) | fixed |
| [An import offered to skip rows that a seal had refused](import-skip-rows-hides-sealed.md) | fixed |
| [An import counts a restored copy as present, and another import then deletes it](import-skips-restored-copy.md) | fixed |
| [An import counted rows as present that another import then undid](import-skips-undone-rows.md) | fixed |
| [One sealed tenant stopped an import](import-stops-at-seal.md) | fixed |
| [Two overlapping imports kept each other's purged rows](import-two-runs-restore-purged.md) | fixed |
| [An import that named a policy left it running](import-undo-leaves-policy-running.md) | fixed |
| [A seal or a short history stopped an import's undo](import-undo-stops-at-seal.md) | fixed |
| [A refused or unrelated import ended a tenant's retention](import-undo-stops-policy.md) | fixed |
| [The undo's own writes could time out unnoticed](import-undo-unknown-outcome.md) | fixed |
| [Timed-out writes of an import escaped its undo](import-unknown-writes-survive.md) | fixed |
| [One crash right after `init` stopped the new cluster](init-one-founder.md) | fixed |
| [A command that waited for standard input ignored its first signal](interrupt-at-prompt-ignored.md) | fixed |
| [A tenant's undo released its hold if its copy was interrupted or failed](interrupted-copy-releases-hold.md) | fixed |
| [Ctrl-C on a pipeline sometimes committed the input read so far](interrupted-pipeline-applies-half.md) | fixed |
| [An interrupted restore of a cluster exited with "not applied", and completed](interrupted-restore-exits-unapplied.md) | fixed |
| [An interrupted `purge undo` exited with "not applied"](interrupted-undo-exits-unapplied.md) | fixed |
| [Commands stayed on an endpoint that was cut off from its peers](isolated-endpoint-commands.md) | fixed |
| [The end bound of a load job or hold keeps a deleted prefix](job-end-bound-keeps-prefix.md) | fixed |
| [A load job keeps the deleted keys of other tenants in its shards](job-keeps-neighbor-keys.md) | fixed |
| [A renewal without a duration shortened an import job](job-renewal-shortens-job.md) | fixed |
| [A founder without `--join` bypassed the guard for short lists](join-guard-bypassed.md) | fixed |
| [A third node is refused by a follower with two addresses in `--join`](join-refused.md) | fixed |
| [A recovery gave up the purges between old power losses](joined-gaps-give-up-purges.md) | fixed |
| [A node that has just joined refuses counters and feeds for good](joining-node-refuses-features.md) | fixed |
| [A shard stayed in the joint configuration of a finished move, and recover did not help](joint-configuration-stall.md) | fixed |
| [One shard's snapshot removed the kept files of all shards](kept-files-removed-for-another-shard.md) | fixed |
| [A node that lost its manifest does not rebuild a replica that fits on its disk](kept-log-blocks-rebuild.md) | fixed |
| [The rebuild of a corrupt replica kept purged rows of other shards past the erasure deadline](kept-log-delays-erasure.md) | partly fixed |
| [The copy of a large kept log exceeds `--memory`, and delays the writes of other shards](kept-log-rewrite-memory.md) | partly fixed |
| [A large log truncated the kept log of a corrupt replica](kept-log-truncated-for-size.md) | fixed |
| [A recovery that lost nothing marked acknowledged purges `given_up`](kept-purges-given-up.md) | fixed |
| [The largest cross-shard batch of small keys takes a node beyond its memory](known-batch-memory.md) | partly fixed |
| [Reads of a healthy shard fail while the home shard of a write across both has no quorum](known-blocked-reads.md) | unfixable |
| [The key of a row that a point delete removed stays a bound](known-bound-after-point-delete.md) | fixed |
| [A purged key stays a bound if the span gets a newer row](known-bound-in-busy-span.md) | fixed |
| [The receipts of a retention policy keep the key of a removed row](known-bound-in-policy-receipt.md) | open |
| [A purged bound stays in the stored watermarks](known-bound-in-watermarks.md) | fixed |
| [A neighbor's load job lets a purge be erased before its bound](known-bound-under-job.md) | fixed |
| [An add between a purge's cutoff and its commit keeps the purged adds in the counter](known-counter-keeps-purged-adds.md) | unfixable |
| [One cut link between a leader and a follower stops erasure](known-cut-link.md) | fixed |
| [Purges fail with CUTOFF_TIMEOUT during a pause that puts outlast](known-cutoff-timeout.md) | unfixable |
| [A paused node that resumed after its copy had served lost a write](known-duplicate-directory.md) | fixed |
| [Ambiguous flags and variables ran the wrong purge](known-flag-handling.md) | fixed |
| [A node served the log of another cluster](known-foreign-file.md) | partly fixed |
| [The rerun of an interrupted purge by key removed a newer row](known-key-purge-rerun.md) | fixed |
| [Cross-shard calls stall while some links of a node stay cut](known-partial-partition.md) | fixed |
| [A failed change of seals, or purge with a seal, was partly applied](known-partial-seal.md) | fixed |
| [With 1,000 clients, a pause of 1 s is followed by seconds of high latency](known-pause-recovery.md) | open |
| [`recover` with an old disk loses acknowledged writes](known-recover-old-disk.md) | outside the fault model |
| [A recovery from damaged disks loses a legal hold and a revocation](known-recovery-loses-hold-and-revocation.md) | partly fixed |
| [A recovery keeps an exemption in only some of its shards, and the enclosing policy removes exempt rows](known-recovery-splits-retention-change.md) | fixed |
| [A latest scan has the later of two puts and lacks the earlier](known-scan-order.md) | fixed |
| [A scheduled base that outlasts `--history` never finishes](known-scheduled-base-never-finishes.md) | fixed |
| [Emptied founders created a second cluster](known-second-cluster.md) | fixed |
| [Range tombstones take a node far beyond its memory](known-tombstone-memory.md) | partly fixed |
| [One dead node and two reboots stop a shard, although four nodes run](known-two-reboots.md) | unfixable |
| [A receipt says `erased` while a stopped leader's log holds the value, in a write that no follower got](known-unreplicated-write.md) | fixed |
| [After a recovery, purged bounds that limit all keys block every erasure](lagging-keys-block-plan-trimming.md) | fixed |
| [A node that is far behind the erasure schedule keeps a purged bound in its manifest](lagging-node-keeps-bound.md) | fixed |
| [A base of 100,000 shards made the directory unavailable](large-backup-blocks-directory.md) | fixed |
| [The rerun of a named batch with many puts never got its result](large-named-rerun-timeout.md) | fixed |
| [After a recovery, placement allocated memory for every skipped node ID](large-node-id-memory.md) | fixed |
| [A purge of 1,200 or more shards stalls every tenant](large-purge-stalls-cluster.md) | fixed |
| [One purge of very many spans stops a TypeScript feed](large-purge-stalls-typescript-feed.md) | fixed |
| [`recover` ran out of memory with 960 nodes](large-recovery-exceeds-memory.md) | fixed |
| [The two largest chaos scenarios have not passed](large-scenarios-unproven.md) | open |
| [After a split, a node with less free space than the shard's tables stops erasure](large-shard-blocks-erasure.md) | partly fixed |
| [A scan can lack the index of a span whose tombstones hide many rows](large-span-outruns-index.md) | open |
| [On a small disk, puts are refused before the disk alert fires](late-disk-alert.md) | fixed |
| [A feed of small rows that resumes 3 s behind waits for stalled catch-ups](late-feed-waits-for-stalled-catch-ups.md) | partly fixed |
| [An export of versions failed if its hold took longer than the history](late-hold-fails-export-of-versions.md) | fixed |
| [Rows outlived their policy without an alert after a step of the clocks or an outage](late-retention-raises-no-alert.md) | fixed |
| [A leader with refused files handed over too late, and slow calls moved healthy leaders](late-retry-exceeds-loss-bound.md) | fixed |
| [A node that starts late after an outage makes a step of the clocks remove young rows](late-survivor-removes-young-rows.md) | fixed |
| [A hold that keeps none of a purge's rows can keep its receipt from being erased](later-hold-blocks-bound-erasure.md) | fixed |
| [A later merge ends the wait for a watermark step, so the purged bound stays after `erased`](later-merge-keeps-bound.md) | fixed |
| [A latest read fails with BELOW_GC_THRESHOLD after a long stall](latest-read-below-gc-threshold.md) | fixed |
| [A lazy append still starts a log write at once](lazy-appends-start-a-sync.md) | fixed |
| [After a change of the directory's leader, `verify` fails for files that have expired](leader-change-fails-verify.md) | fixed |
| [With a short `--every`, changes of the directory's leader kept the last keys from getting a base](leader-changes-starve-last-keys.md) | fixed |
| [Changes of the directory's leader kept the last keys of a large shard from getting a base](leader-changes-starve-shard-suffix.md) | fixed |
| [One machine's reboot during a stop of all nodes delayed retention](leader-reboot-delays-retention.md) | fixed |
| [Two old disks serve if one is a copy of the first learner](learner-copy-votes.md) | fixed |
| [The ledger recorded a policy without its earlier exemption](ledger-has-policy-without-exemption.md) | fixed |
| [The ledger keeps a seal or policy that was removed](ledger-keeps-removed-seal.md) | fixed |
| [The backups' ledger stops while the directory is unavailable](ledger-needs-directory.md) | open |
| [The copy that a moved sole node left behind serves after its cluster has grown](left-behind-copy-serves.md) | fixed |
| [Just after a split, a purge passed the size limit](limit-after-split.md) | fixed |
| [A replica that was behind let a purge pass the size limit](limit-stale-replica.md) | fixed |
| [A recovery replaces a live shard by a merged one that has an old lineage](lineage-discards-merged-shard.md) | fixed |
| [A recovery that loses nothing gives up the purges of a merged shard with an old lineage](lineage-gives-up-erased.md) | fixed |
| [After a recovery, a tenant's routes contain a key of another tenant](lineage-reveals-keys.md) | fixed |
| [A search of purges read far more receipts than its page holds](list-purges-memory.md) | fixed |
| [A listing that overlaps two uploads drops the first from the catalog](listing-race-drops-change-file.md) | fixed |
| [A live restore stopped midway when its time left the history](live-restore-outlasts-history.md) | fixed |
| [Over 1,000 undone purges made every live restore of their span fail](live-restore-over-1000-undone.md) | fixed |
| [A live undo exited with "not applied" if a later page found no repository](live-undo-exits-invalid.md) | fixed |
| [A live undo exited with 5, "not applied", after it had marked its purge](live-undo-exits-unchanged.md) | fixed |
| [On nodes of 0.9.0, a live restore undid a current policy's purge, and the policy removed the rows again](live-undo-ignores-current-policy.md) | fixed |
| [A live undo without `--at` loaded rolled-back rows](live-undo-loads-rolled-back-rows.md) | fixed |
| [A live undo of several purges marked one whose rows were all sealed](live-undo-marks-sealed-purge.md) | fixed |
| [A live undo of a policy could miss its last purges](live-undo-misses-last-purge.md) | fixed |
| [`backup restore` gave wrong results on nodes of an earlier release](live-undo-on-old-nodes.md) | fixed |
| [A live undo just after its purge was refused, with harmful advice](live-undo-precedes-change-files.md) | fixed |
| [The manual's live undo reverted the edits before the purge](live-undo-reverts-edits.md) | fixed |
| [A live undo did not wait for the change files if a base followed the purge](live-undo-skips-wait.md) | fixed |
| [Loads commit after a revocation of `read`, `range-delete` or `admin`](load-outlives-revocation.md) | fixed |
| [After a merge, a load may not wait for the receipt of a purge of the source's keys](load-skips-receipts-after-merge.md) | fixed |
| [A step backwards of most clocks around one node delays retention and the backups' expiry everywhere](local-clock-step-delays-all-retention.md) | partly fixed |
| [`local start` times out after an upgrade and a reboot if the shards had not grown](local-long-list.md) | fixed |
| [A local cluster that `b80e273` had grown did not start after a reboot](local-short-list.md) | fixed |
| [`local start` failed after a decommission](local-start-decommissioned.md) | fixed |
| [A local cluster that had used `--recovery-timeout` could not start](local-upgrade-stored-setting.md) | fixed |
| [A long first round trip lets a wrong clock move the reference ahead](long-round-trip-clock.md) | fixed |
| [A lost change file causes no new base, so every later write is unrestorable](lost-change-file-gets-no-base.md) | fixed |
| [A loss of the logs after a merge also loses the source's old rows](lost-log-after-merge.md) | fixed |
| [A purge that a recovery had lost became `erased`, while its rows stayed readable](lost-purge-reported-erased.md) | fixed |
| [A lost resolution is repeated only after 24 s](lost-resolution-waits-for-a-long-timeout.md) | fixed |
| [A write whose home shard is lost blocks the reads of intact shards for ever](lost-shard-blocks-intact-export.md) | open |
| [A shard without a copy keeps a recovery unfinished for good](lost-shard-blocks-recovery-finish.md) | fixed |
| [One shard without a majority prevents the recovery of all others](lost-shard-blocks-recovery.md) | fixed |
| [A recent deletion in a lost shard keeps the purges of the previous shard from becoming erased](lost-shard-bound-blocks-erasure.md) | fixed |
| [The start key of the shard after a lost one is never erased](lost-shard-keeps-next-bound.md) | open |
| [The last replica of a lost shard keeps purges of other shards from becoming erased](lost-shard-replica-blocks-erasure.md) | partly fixed |
| [A policy change that covers a lost shard keeps a recovery unfinished for good](lost-shard-strands-policy-change.md) | fixed |
| [A restore from a take-over that had undone a policy removed that policy's rows again](lost-take-over-resumes-undone-policy.md) | fixed |
| [With two or four labelled machines, the clocks tolerate fewer faults than without labels](machine-labels-weaken-clocks.md) | fixed |
| [An old manifest with an earlier replica dropped the newer log, and recorded no loss](manifest-earlier-replica.md) | fixed |
| [A purge of many shards is erased after its deadline](many-bounds-miss-deadline.md) | partly fixed |
| [A merge after a hold's release returns erased purges to `committed`](merge-after-hold-reverts-erased.md) | fixed |
| [A merge after a power loss broke intact backups](merge-breaks-backup.md) | partly fixed |
| [The merge of a purged bound copies range tombstones into the reserve](merge-copies-tombstones-into-reserve.md) | fixed |
| [A merge before `recover finish` erases the rows of a lost hold](merge-erases-lost-hold.md) | fixed |
| [A merge freezes a source that is written faster than it is copied](merge-freezes-busy-source.md) | fixed |
| [A merge loses a loaded row if the source's leader changes during the copy](merge-loses-restored-row.md) | fixed |
| [A merge moves the rows of a shard into one with fewer voters](merge-lowers-voter-count.md) | fixed |
| [After a split and a merge, a scan returns purged rows from the page cache](merge-revives-cached-page.md) | fixed |
| [A merge after a power loss keeps a successor from continuing the backups](merged-gap-stops-successor-backups.md) | fixed |
| [The recipe for an online migration resets counters](migration-resets-counters.md) | fixed |
| [The manual's migration brings back a purged counter](migration-revives-purged-counter.md) | fixed |
| [Two wrong clocks moved the timestamps ahead for good](minority-clocks.md) | fixed |
| [Without the directory, a restarted voter refused the child of a split that it had missed](missed-child-directory.md) | fixed |
| [A three-node cluster with one node down stops serving when a second restarts](missing-clock-reference.md) | fixed |
| [A held shard's missing table returns the erased receipts of other spans to `committed`](missing-held-table-reverts-receipts.md) | fixed |
| [With `--allow-missing`, `--undo` of an earlier purge succeeded and returned no row](missing-span-accepts-earlier-undo.md) | fixed |
| [With `--allow-missing`, the undo of a later purge in the missing span succeeded without a row](missing-span-accepts-later-undo.md) | fixed |
| [A running node did not notice that its tables were gone](missing-table-undetected.md) | fixed |
| [During an upgrade from `128b67c`, `import` restores point-deleted rows](mixed-import-restores-deleted.md) | fixed |
| [Replicas of two releases disagree about the mark of a bound](mixed-releases-mark-split-differently.md) | fixed |
| [A long move delays the erasure of two shards](move-keeps-bound-marked.md) | fixed |
| [A move stops a shard whose leader's tables volume is stalled](move-on-stalled-tables.md) | fixed |
| [The Go client lost a shard whose replicas had all moved](moved-shard-route.md) | fixed |
| [A multi-scan of long keys ended its client's connection](multi-scan-exceeds-message.md) | fixed |
| [One multi-scan blocked a rate-limited span for minutes](multi-scan-exhausts-rate-limit.md) | fixed |
| [A purge name in the form of a policy ID made an undo return the policy's rows](name-read-as-policy-id.md) | fixed |
| [A name with a client's explicit cutoff accepted any other cutoff](name-reused-with-other-cutoff.md) | fixed |
| [The rerun of a named batch was refused after a tie](named-rerun-tie.md) | fixed |
| [A narrower purge lets an earlier one be erased before its bound](narrower-purge-erased-early.md) | fixed |
| [One tenant's purges block another tenant's purge of over 16 spans](neighbor-blocks-large-purge.md) | fixed |
| [A tenant's 1,000 undone purges kept a purge of its neighbors from being undone](neighbor-marks-defeat-undo.md) | fixed |
| [Nodes did not find each other after every address changed](new-addresses-start-order.md) | fixed |
| [A change of leader silenced TidemarkRetentionOverdue while the deletes still failed](new-leader-hides-overdue-retention.md) | fixed |
| [A new leader paced the catch-up that its first commit needed](new-leader-paces-its-quorum.md) | fixed |
| [A split or restart during the wait for change files makes an erasure late](new-replica-repeats-backup-wait.md) | open |
| [A receipt said "Newer rows: none" without checking its hidden keys](newer-rows-ignore-hidden-keys.md) | fixed |
| [A repository on a default NFS mount did not show every file to every node](nfs-caches-repository-names.md) | fixed |
| [A receipt said `erased` while a running node that had joined between two recoveries held the rows](node-between-recoveries.md) | fixed |
| [The Node.js example sent a purge with a seal without a fence](node-example-unfenced-seal.md) | fixed |
| [An isolated endpoint failed every purge of the Node.js example](node-isolated-endpoint.md) | fixed |
| [The Node.js example fixed its cutoff seconds late](node-late-cutoff.md) | fixed |
| [A Node.js purge with the default cutoff succeeded under the name of a retention purge](node-named-rerun.md) | fixed |
| [The Node.js example wrote to another cluster](node-other-cluster.md) | fixed |
| [The Node.js example repeated a batch above 17 MiB, and reported an unknown outcome](node-oversized-batch.md) | fixed |
| [The Node.js example kept failing after a long outage had ended](node-reconnect-backoff.md) | fixed |
| [The Node.js example decoded string keys as base64](node-string-bounds.md) | fixed |
| [A node that cannot write to the repository keeps leading, so its shards get no backups](node-without-repository-keeps-leading.md) | fixed |
| [The recipe for offboarding leaves the words of the tenant's messages](offboarding-leaves-author-entries.md) | fixed |
| [Three restored disks went unnoticed](old-backup-undetected.md) | outside the fault model |
| [With an old client, a named purge with an unknown outcome loses its cutoff](old-client-loses-cutoff.md) | fixed |
| [A cluster of release 0.9.0 ignored `--apply-undone`](old-cluster-ignores-apply-undone.md) | fixed |
| [An old disk keeps a purged bound in its recovery's plan after `erased`](old-disk-keeps-whole-plan.md) | fixed |
| [A recovery returned expired receipts and their names, if a hold had kept an old gap](old-gap-returns-expired-receipt.md) | fixed |
| [The old limits of purges applied after a crash](old-limits-after-crash.md) | fixed |
| [The name of a purge of release 0.1.0 keeps a hash of erased values](old-name-keeps-value-hash.md) | fixed |
| [An old node ran a purge that its client had only claimed](old-node-ignores-claim.md) | fixed |
| [The `recover` of an earlier release founded a successor that reported a lost purge as `erased`](old-recover-command-reports-lost-purge-erased.md) | fixed |
| [A decommissioned node of an earlier release forwards an add as an empty put](old-release-forwards-after-finalize.md) | fixed |
| [A former leader of the directory expired names by an old retention](old-retention-expires-names.md) | fixed |
| [The waits of release 0.7.0 confirmed a purge that the ledger lacked](old-wait-skips-ledger.md) | fixed |
| [One flipped bit kept a node on a tight disk down](one-bit-refuses-start.md) | fixed |
| [A limit of 1,024 open files ends the cluster](open-file-limit.md) | fixed |
| [A batch with other values got `Already run` after a restore or an import](other-values-already-run.md) | fixed |
| [After all machines were off, rows and backup files expire late](outage-delays-retention.md) | unfixable |
| [Overdue log segments are released one at a time](overdue-segments-released-singly.md) | fixed |
| [Behind 100,000 tombstones, a first scan and scans at varying timestamps are over 10 times slower](overlap-read-latency.md) | fixed |
| [Overload freed the name of a purge whose outcome was unknown](overload-frees-unknown-name.md) | fixed |
| [A named purge that failed as overloaded kept its name's cutoff](overloaded-purge-keeps-name.md) | fixed |
| [An abandoned transfer logs an entry that no follower can receive](oversized-log-entry.md) | fixed |
| [`import --overwrite` restores a point-deleted row if its key was written again](overwrite-restores-deleted.md) | fixed |
| [A deposed leader kept an overwritten Rejoin](overwritten-rejoin-retained.md) | fixed |
| [One paced node lets the others throttle waiting callers too](paced-neighbor-throttles-waiting-callers.md) | open |
| [A panic loses the queued log records](panic-loses-log-records.md) | open |
| [An undo for one tenant made later restores return another tenant's purged rows](partial-undo-restores-other-tenant.md) | fixed |
| [Connections without a certificate made a TLS node exit](peer-prefix-descriptors.md) | fixed |
| [A pending sequence applied again with another ID timestamp](pending-sequence-reuse.md) | fixed |
| [Calls for an unavailable shard delayed those for healthy shards](permit-starvation.md) | fixed |
| [A tenant with many shards makes other tenants' exports fail](permits-per-shard-overload.md) | fixed |
| [Point deletes of a few large rows free no space](point-delete-reclamation.md) | fixed |
| [A table whose rows are all point-deleted is not reclaimed in a large shard](point-deleted-table-kept.md) | fixed |
| [One tenant's retention policies make a shard refuse every other user's seals and policies](policies-block-other-tenants.md) | fixed |
| [One tenant's retention policies stop those of its neighbors](policies-share-tombstone-reserve.md) | fixed |
| [A change of retention that loses a race reports an unknown outcome](policy-conflict-reported-unknown.md) | fixed |
| [A policy's size limit counts the rows that an inner policy keeps](policy-limit-counts-exempt-rows.md) | fixed |
| [A bound stays after a retention policy has removed its rows](policy-purge-keeps-bound.md) | fixed |
| [A policy kept purging during a tenant's undo, which lost those rows](policy-runs-during-copy.md) | fixed |
| [The undo of a policy did not hold the purges that committed after its plan](policy-undo-hold-misses-later-purge.md) | fixed |
| [A policy's undo was refused for the history, although a purge since its prompt was readable](policy-undo-ignores-later-purges.md) | fixed |
| [A legal hold made the undo of a policy fail](policy-undo-needs-whole-hold.md) | fixed |
| [Below cluster version 4, a live restore refused a policy together with one of its purges](policy-with-its-purge-refused.md) | fixed |
| [After a power loss, a shard waits for a voter that a given-up move has erased](power-loss-waits-for-erased-voter.md) | fixed |
| [After a lossy recovery, the import of a predecessor's export dropped rows that no deletion covered](predecessor-export-loses-rows.md) | fixed |
| [A member of a successor started with its predecessor's manifest](predecessor-manifest-accepted.md) | fixed |
| [A predecessor's session file gave the exit code of an unknown outcome](predecessor-token-exit-code.md) | fixed |
| [A reused buffer widened a prefix span](prefix-span-aliasing.md) | fixed |
| [A shard without a quorum delayed the erasure of other shards' rows](prepared-write-delays-erasure.md) | fixed |
| [A node whose change files all fail keeps its leaderships, because its small probe succeeds](probe-hides-failed-uploads.md) | fixed |
| [The short `promotion` scenario failed by chance](promotion-test-race.md) | fixed |
| [A promotion and a merge waited for the visibility index](promotion-waits-for-disk.md) | fixed |
| [A burst of purges times out its cutoffs in TypeScript and asyncio](purge-burst-cutoff-timeouts.md) | fixed |
| [A paused node stalled calls on seals, holds and receipts](purge-call-paused-node.md) | fixed |
| [The Go client sent holds and seals to another cluster](purge-calls-other-cluster.md) | fixed |
| [A purge name in the form of a purge ID reported the erasure of another purge](purge-name-read-as-id.md) | fixed |
| [purge wait gave up if it started during an outage](purge-wait-outage.md) | fixed |
| [Scheduled bases repeat a purged key as the bound of their runs](purged-bound-outlives-keep.md) | partly fixed |
| [After many purges, restarts on a full disk still exhaust the ballast](purges-and-restarts-exhaust-ballast.md) | fixed |
| [A Python feed never leaves a node that refuses it while another thread calls that node](python-busy-client-pins-feed.md) | fixed |
| [After a certificate renewal, an idle Python client's purge failed at once](python-cutoff-after-renewal.md) | fixed |
| [With TLS, the Python client could not use an endpoint of the form `dns:///host:port`](python-endpoint-scheme.md) | fixed |
| [Bad Python arguments raised foreign errors](python-foreign-errors.md) | fixed |
| [A forked Python process cannot use a client](python-fork-unusable.md) | partly fixed |
| [The Python client refused an intermediate authority in `ca.crt`](python-intermediate-authority.md) | fixed |
| [Several endpoints that are cut off from their peers use up a Python call's timeout](python-isolated-endpoints.md) | fixed |
| [A large batch with a range delete never gets its default cutoff](python-large-batch-cutoff-timeout.md) | fixed |
| [A Python purge of many spans got a late cutoff](python-late-cutoff.md) | fixed |
| [Python's retention call failed for a cutoff before 2020](python-long-retention.md) | fixed |
| [The Python client reports a named purge as refused although its name keeps the cutoff](python-refusal-keeps-claim.md) | fixed |
| [The Python client kept a silent connection](python-silent-connection.md) | fixed |
| [Four silent endpoints in a row used up a Python call's timeout](python-silent-endpoints.md) | fixed |
| [The Python client never finished a slow call if it had many endpoints](python-slow-call-repeated.md) | fixed |
| [A Python call failed on a link with a round trip of over 4 s](python-slow-link.md) | fixed |
| [An applied Python write raised TypeError](python-type-error.md) | fixed |
| [A shard that had no quorum for longer than `--history` left a gap in the backups](quorum-loss-leaves-backup-gap.md) | fixed |
| [`purge undo` gave up on a job that a rate limit was pacing](rate-limit-fails-undo-command.md) | fixed |
| [A tenant at its rate limit fires the alert for overload](rate-limit-overload-alert.md) | fixed |
| [A tenant stops the cluster's backup by taking the name of its hold](reader-takes-backup-hold-name.md) | fixed |
| [An overdue receipt named every node, although only one kept restarting](receipt-blames-every-node.md) | fixed |
| [A receipt expired while a stopped node held its rows again](receipt-expires-during-restored-disk.md) | fixed |
| [A receipt omitted the hold that delayed it](receipt-omits-hold.md) | fixed |
| [A receipt said erased while a row that its batch had deleted by key was readable](receipt-omits-point-deletes.md) | fixed |
| [An unavailable shard of receipts stopped all bases, but not their expiry](receipts-outage-expires-all-bases.md) | fixed |
| [A client's write can commit below the timestamp of a receipt or a failed precondition](received-commit-not-ordered.md) | fixed |
| [`recover` excludes a running node that has a new address](recover-excludes-moved-node.md) | fixed |
| [A recovery cannot use the ballast](recover-fails-on-full-disk.md) | fixed |
| [After `recover`, a lost purge's receipt said `erased`, and its rerun removed nothing](recover-named-purge-not-repeated.md) | fixed |
| [After a recovery that leaves one shard without a copy, the successor records a new loss](recover-records-false-loss.md) | fixed |
| [A replica that returned after a recovery mixed the two histories, or overwrote the recovered one](recover-replica-diverges.md) | fixed |
| [A returning replica overwrote a recovered shard with its snapshot](recover-snapshot-overwrite.md) | fixed |
| [Nodes kept the directory's records that a recovery had given up](recover-stale-roles.md) | fixed |
| [After a recovery of the directory, a rerun removed newer rows](recovered-directory-loses-names.md) | partly fixed |
| [Replicas of two recoveries that did not know each other waited for the operator](recovery-conflict-unresolved.md) | fixed |
| [A recovery's empty entry gave up committed entries without a new epoch](recovery-empty-entry.md) | fixed |
| [A recovery counts a purge as kept although it has lost the decision](recovery-keeps-undecided-purge.md) | fixed |
| [Nodes that `recover` excludes keep serving while they are partitioned](recovery-partitioned-history.md) | partly fixed |
| [The plan of a recovery keeps the shard bounds of its time](recovery-plan-keeps-bound.md) | partly fixed |
| [The plans of all recoveries outgrow the answer to a join](recovery-plans-block-joins.md) | fixed |
| [A successor applies an earlier, shorter `--keep`, and deletes the backups that the ledger's value protects](recovery-reverts-backup-keep.md) | fixed |
| [A recovery that lost the end of a restore left it unfinished for good](recovery-strands-restore.md) | fixed |
| [A recovery marked purges undone that nobody had undone](recovery-undoes-erased-purges.md) | fixed |
| [A recovered shard waits for a decommissioned node](recovery-waits-for-decommissioned-voter.md) | fixed |
| [A purged span with new rows is not indexed after a restart or split](refilled-span-not-indexed.md) | fixed |
| [Two refused drains left the node draining](refused-drain-applied.md) | fixed |
| [A refused `import --undo` kept the holds that preceded the refusal](refused-import-keeps-hold.md) | fixed |
| [A refused purge kept its name and cutoff](refused-name-claim.md) | fixed |
| [A refused purge had sealed its spans](refused-purge-seals.md) | fixed |
| [A refused rerun by the same client freed an interrupted purge's name](refused-rerun-frees-name.md) | fixed |
| [The first run of a purge by key commits after the refusal of its rerun](refused-rerun-leaves-first-run.md) | fixed |
| [Concurrent runs that were all refused left their name claimed](refused-runs-keep-name.md) | fixed |
| [A `purge undo` that the history refused left a hold](refused-undo-delays-erasure.md) | fixed |
| [A refused undo left its purge `undone`](refused-undo-marks-purge.md) | fixed |
| [The record of a restored disk keeps a purged shard bound](regressed-watermarks-keep-bound.md) | fixed |
| [The exhaustive check of rejoin omits some paths](rejoin-check-bounds.md) | partly fixed |
| [After a restart, the rows of a released hold stayed readable past their deadline](release-after-restart.md) | fixed |
| [The bounds of a released hold stay in the files for as long as receipts](released-hold-keeps-key.md) | fixed |
| [Purges with a seal starve a removal, which then blocks every creation in its span](removal-starved-by-sealing-purges.md) | fixed |
| [A replica that installs a snapshot during another shard's corruption keeps its node's damaged files](reopened-replica-keeps-damaged-files.md) | fixed |
| [Two full or stopped nodes leave a shard unrepaired beside a free node](repair-blocked-by-copysets.md) | fixed |
| [One cut link between the directory's leader and a shard's leader blocks that shard's repair](repair-order-unrelayed.md) | fixed |
| [Every change of the directory's leader restarts the repair delay](repair-timer-reset.md) | fixed |
| [The backup stayed stopped for a minute after one node could write again](repaired-node-stays-unused.md) | fixed |
| [A base never finished if a hold or a split divided its span between two attempts](repeated-base-crosses-new-hold.md) | fixed |
| [Repeated bases of a shard's first keys delayed the first base of its last keys](repeated-bases-delay-last-keys.md) | fixed |
| [A second attempt to migrate the counters kept the first one's totals](repeated-migration-keeps-old-totals.md) | fixed |
| [Repeated pauses of two nodes stalled calls for seconds](repeated-pauses-stall-calls.md) | fixed |
| [A removed replica with a repeated split in its log stays, and stops erasure](repeated-split-keeps-removed-replica.md) | fixed |
| [A recovery counted a prepared purge as kept by a log that no longer decided it](replaced-log-keeps-purge-pending.md) | fixed |
| [The replacement of a conflicting recovery was lost if every node restarted](replacement-lost-at-restart.md) | fixed |
| [A shard refuses all writes after many clients had clocks that were ahead](request-threshold-ahead.md) | fixed |
| [`purge wait --require-empty` reported a read error as rows](require-empty-error.md) | fixed |
| [A rerun during a restore took a new cutoff](rerun-during-restore.md) | fixed |
| [The failed rerun of a named purge reported a cutoff that it did not use](rerun-hint-later-cutoff.md) | fixed |
| [The rerun of a named purge with an unknown outcome took a later cutoff](rerun-later-cutoff.md) | fixed |
| [A failed `import --exported-at now` advised a rerun that returned purged rows](rerun-of-now-undoes-deletions.md) | fixed |
| [The identical rerun of a batch was refused after an import of edited rows](rerun-refused-after-import.md) | partly fixed |
| [A refused cross-shard batch takes nodes that are short of CPU beyond their memory](resent-batch-memory.md) | open |
| [A restart between the snapshots of a parent and its child made the child Unproven](restart-between-split-snapshots.md) | fixed |
| [A restart cancelled the rebuild of a corrupt replica, and corrupt replicas discarded the last copies of a write](restart-forgets-corruption.md) | fixed |
| [The restart before a growth from two nodes to three stopped the cluster](restart-needs-recover.md) | fixed |
| [Under a hold, a restart returns erased purges of other spans to `committed`](restart-reverts-erased-receipts.md) | fixed |
| [After a restart, the first change file waited for up to 8 s](restart-skips-first-change-round.md) | fixed |
| [Each restart on a full disk uses ballast for good](restarts-exhaust-ballast.md) | partly fixed |
| [Less than `--keep` minus `--every` is restorable](restorable-period-too-short.md) | fixed |
| [After a restore, the rerun of a purge that the ledger lacked removed newer rows](restore-drops-claim.md) | fixed |
| [A restore freed the name of a purge that a released hold had delayed](restore-drops-kept-name.md) | fixed |
| [A restore had rows newer than its seals and policies, and removed exempt rows](restore-drops-later-seal-and-exemption.md) | fixed |
| [A restore downloads 64 change files at once, whatever their size](restore-exceeds-memory.md) | fixed |
| [`backup restore` exited with "not applied" after it had restored the cluster](restore-exits-denied-after-success.md) | fixed |
| [A restored cluster's receipts omitted the repositories that its source had detached](restore-forgets-detached-repositories.md) | fixed |
| [A restore of a successor mixed in the writes that it had given up](restore-has-given-up-writes.md) | fixed |
| [A restore keeps every version of one key in memory](restore-hot-key-memory.md) | fixed |
| [A restore logged a shard's rows on its neighbor's replicas, where their purge did not wait for them](restore-logs-rows-in-neighbor-shard.md) | fixed |
| [A restore made a purged key a shard's bound](restore-splits-at-purged-key.md) | fixed |
| [A restore's time grows with the square of the changes](restore-time-quadratic.md) | open |
| [A restore made a cluster without backups unless asked otherwise](restore-without-take-over-confirms-purges.md) | fixed |
| [A machine that is restored with its memory passes for a paused one](restored-machine-memory.md) | outside the fault model |
| [The directory refused every report of a machine that was restored with its memory](restored-memory-reports-refused.md) | fixed |
| [Restored retention policies share one tombstone reserve](restored-policies-share-reserve.md) | open |
| [Other clients' writes evict a result before its retry](result-evicted-before-retry.md) | open |
| [One user's client IDs stop the new clients of all users](results-block-other-users.md) | fixed |
| [After a split and a restart, stored results block every purge](results-block-purges.md) | fixed |
| [A resumed `export --versions` omitted held versions of a shard that began right after the file's last key](resumed-versions-skip-held-shard.md) | fixed |
| [`retention set` removed rows that its preview had not shown](retention-confirmation-outdated.md) | fixed |
| [`retention remove` removed rows that no preview had shown](retention-outer-policy-changes.md) | fixed |
| [A node without the restore's record did not pause the retention policies](retention-precedes-restore-record.md) | fixed |
| [A returned cutoff is refused as in the future after an outage and a backward step of the clocks](returned-cutoff-refused.md) | refuted |
| [Manifests that returned after later checkpoints lost acknowledged writes](returned-manifest-after-checkpoint.md) | fixed |
| [A first segment that was put back hid the rest of the log](returned-segment-hides-log.md) | fixed |
| [A node that returned without replicas caused a split](returning-node-split.md) | fixed |
| [A request ID that is reused for another home shard applies again](reused-request-id.md) | outside the fault model |
| [The simulation took a rewritten log for an unsynced one](rewritten-log-looked-unsynced.md) | fixed |
| [A repeated `role delete` reported a missing role that a node could still honor](role-delete-repeat.md) | fixed |
| [An escaped path skipped the role check, and monitors could list nodes](role-level-mismatch.md) | fixed |
| [`role list` printed old roles without a warning](role-list-unconfirmed.md) | fixed |
| [Roles of 100 KB stopped the cluster](role-policy-expansion.md) | fixed |
| [A shard that served on old disks continued the change files of the writes that it had lost](rolled-back-shard-continues-change-files.md) | fixed |
| [A route refresh deadlocked the Go client](route-refresh-deadlock.md) | fixed |
| [After a `recover`, a Go client whose user lost `monitor` accepted no further route](routes-frozen-without-monitor.md) | fixed |
| [A scan after `watch` misses the writes that are in progress, and so does the feed](scan-after-watch-misses-write.md) | fixed |
| [Latest scans stay 35 times slower once the deletion vectors outgrow the scan cache](scan-cache-thrashing.md) | fixed |
| [Short scenarios failed when the disk stalled during a cutoff](scenario-cutoff-timeout.md) | fixed |
| [A neighbor's removals of seals starved every purge with a seal](seal-fence-starvation.md) | fixed |
| [Removing a purge's temporary seal unseals a tenant that was offboarded meanwhile](seal-removal-unseals-tenant.md) | fixed |
| [Removed seals use up their user's reserve](seal-reserve-never-refunded.md) | fixed |
| [A contended change of seals timed out](seal-retry-livelock.md) | fixed |
| [Seals keep a purged bound from being merged away](seals-block-erasure.md) | fixed |
| [Holding a person for a second case ends the copies for the first](second-case-ends-copies.md) | fixed |
| [A long run of simulation seeds exhausted the memory](seeds-keep-finished-clusters.md) | fixed |
| [A tenant's undo of two separate prefixes had no hold](separate-spans-get-no-hold.md) | fixed |
| [The clients accepted a server that was no node](server-name-unchecked.md) | fixed |
| [A node without a leader hint searched for the directory's leader in each call](service-search-repeats-for-each-call.md) | fixed |
| [A node on a tight disk ignored the log that it had set aside](set-aside-no-room.md) | fixed |
| [Erasure waited while several links were cut and no voter reached all replicas](several-cut-links.md) | fixed |
| [A purge passed `--max-shards` on a node that had missed a split](shard-limit-old-routes.md) | fixed |
| [Shards kept two voters under a leader with two addresses in `--join`](shards-stay-at-two.md) | fixed |
| [Replicas that share a corrupt table were not rebuilt on a disk that cannot hold them twice](shared-corrupt-table-rebuild.md) | fixed |
| [Just above its reserve, a node merges all shared tables at once, and never erases](shared-merge-still-futile.md) | fixed |
| [Three nodes with an upload fault that the probe misses delayed the backup by over 30 s](shared-upload-fault-exceeds-loss-bound.md) | fixed |
| [One start with a short or old manifest erased the intact tables](short-manifest-erases-tables.md) | fixed |
| [Purges of 500 short spans took every node to three times its memory](short-spans-exceed-memory.md) | fixed |
| [A shorter `--keep` deletes every base at once](shorter-keep-removes-all-backups.md) | fixed |
| [A purge that met a paused leader did not apply to a later import](silent-leader-purge-misses-import.md) | fixed |
| [Two checks of the simulation are weaker than their promises](simulation-loosened-checks.md) | fixed |
| [The simulation sent a purge that servers refuse from every client](simulation-sent-refused-purge.md) | fixed |
| [The size check of a purge uses no relay](size-check-not-relayed.md) | fixed |
| [A purge of large, very compressible values passed the size limit](size-limit-compressible.md) | fixed |
| [A purge far above the size limit was accepted](size-limit-missed.md) | fixed |
| [A purge of large rows with many versions passed the size limit](size-limit-overwritten-rows.md) | fixed |
| [`import --skip-purged` dropped a row from after the purge if its batch had an older row of the key](skip-purged-drops-newer-row.md) | fixed |
| [A node that skipped a merge could report its purged bound as erased](skipped-merge-keeps-bound.md) | fixed |
| [A restarted node that missed a split could not vote for the child](skipped-split-unproven.md) | fixed |
| [Slow calls of the repository during a handover delay the ledger beyond 30 s](slow-calls-delay-ledger.md) | partly fixed |
| [While most clocks were behind, a policy passed `--max-size`, and later removed the rows](slow-clock-passes-policy-limit.md) | fixed |
| [An election on slow disks sometimes takes longer than its syncs explain](slow-disk-election.md) | open |
| [Slow disks keep a purged bound from being merged away](slow-disks-block-erasure.md) | fixed |
| [The workload's final check took over a minute](slow-final-check.md) | fixed |
| [Reads through one slow node stalled the writes of healthy shards](slow-gateway-stalls-healthy-shards.md) | fixed |
| [A member with a slow link delayed a successor's first elections](slow-member-delays-recovery.md) | fixed |
| [A reader with slow requests never finished loading the ledger of a running writer](slow-reader-never-loads-ledger.md) | partly fixed |
| [A call on receipts or holds that needed over 5 s never succeeded](slow-receipt-call.md) | fixed |
| [A slow repository that worked refused every undo](slow-repository-refuses-undo.md) | fixed |
| [The Go client repeats a call whose response is slow, until its deadline](slow-response-repeated.md) | fixed |
| [At a low `--backup-rate`, a shard never got a base](slow-run-never-published.md) | fixed |
| [An S3 server that needs over 10 s for a segment stops all backups](slow-store-stops-ledger.md) | fixed |
| [Equally slow tables make leaderships and `status` flap](slow-tables-flapping.md) | partly fixed |
| [A slow take-over never fences an idle, running writer](slow-take-over-never-fences.md) | open |
| [Slow uploads on all nodes move the leaderships, and a base does not finish](slow-uploads-move-leaders.md) | fixed |
| [A small volume for the log or the data directory stopped the merges of tables on a large one](small-volume-stops-merges.md) | fixed |
| [A snapshot needs disk space](snapshot-needs-disk-space.md) | partly fixed |
| [Snapshots of large values overflow the send queue, and restart for ever](snapshot-queue-livelock.md) | fixed |
| [A node that catches up across a merge and later splits exits](snapshot-races-lagging-split.md) | fixed |
| [Snapshots of large values time each other out at a low rate limit](snapshot-timeout-livelock.md) | fixed |
| [`recover` succeeded although no node had the directory](sole-node-directory-table.md) | fixed |
| [The only copy of a shard was deleted for a corrupt manifest](sole-node-manifest.md) | fixed |
| [A restore of a span installed a policy outside it, without the exemptions](span-restore-widens-policy.md) | fixed |
| [One wrong clock, on a node without replicas, made `--written-before` remove younger rows](spare-node-clock.md) | fixed |
| [Followers that fell behind on full disks cannot take part in a failover](spent-followers-block-failover.md) | partly fixed |
| [A node that missed a split and returns with a nearly full disk does not apply the purge that would free it](split-blocks-full-follower.md) | fixed |
| [After a split inside a busy channel, posts with an add starve](split-channel-starves-posts.md) | fixed |
| [A process crash just after a split's manifest record made the child Unproven](split-crash-unproven.md) | fixed |
| [A shard's bound keeps the key of an erased row](split-key-outlives-erasure.md) | partly fixed |
| [A file of split keys with spaces was refused](split-keys-trailing-space.md) | fixed |
| [A shard that splits while its leader's tables volume is stalled stays down](split-on-stalled-tables.md) | fixed |
| [A split stops every shard if a busy client has one unanswered write](split-stalls-cluster.md) | fixed |
| [A change of holds through an outdated node restored the old `--history`](stale-history.md) | fixed |
| [A deposed directory leader listed old holds](stale-hold-list.md) | fixed |
| [After earlier link faults have healed, one cut link aborts every cross-shard write](stale-relay-bypass.md) | fixed |
| [`--allow-stale` failed for good if the source wrote more files](stale-restore-fails-while-source-runs.md) | fixed |
| [A restore with `--allow-stale` kept the bounds of its stale spans after their keys were erased](stale-restore-keeps-purged-key.md) | fixed |
| [`--allow-stale` divided the batches of healthy shards](stale-restore-splits-batches.md) | fixed |
| [A node that cannot reach the directory enforces old roles without a time limit](stale-roles-without-directory.md) | fixed |
| [Calls fail for 30 s after a large pre-split](stale-route-after-pre-split.md) | fixed |
| [A restore did not print the partial batches of its stale spans](stale-span-hides-partial-batch.md) | fixed |
| [A stale restore applied the purges of the policy that it undid](stale-undo-of-policy-loses-rows.md) | fixed |
| [Stalled catch-ups overfill the feeds' memory, and delay a live feed](stalled-catch-ups-delay-live-feed.md) | fixed |
| [A client that stalls within a large message delays every other large message by a second](stalled-message-delay.md) | partly fixed |
| [After 16 s of unanswered uploads, the backups stay paused for another minute](stalled-retry-pauses-change-files.md) | fixed |
| [A leader whose tables volume stalls keeps its leaderships](stalled-tables.md) | fixed |
| [A large batch of timestamp keys stops its shard while batches of adds run beside it](stamped-batch-stalls-shard.md) | fixed |
| [A batch with a timestamp key fails as sealed although its key is not, if it crosses shards](stamped-put-refused-as-sealed.md) | fixed |
| [A node cannot start on a disk without a free byte](start-needs-free-space.md) | fixed |
| [One starved machine kept its shards down after a reboot of all](starved-voter-delays-reboot.md) | fixed |
| [`status` says `AVAILABLE` while a restore keeps every shard closed](status-available-while-closed.md) | fixed |
| [Status left the directory out of its verdict](status-ignores-directory.md) | fixed |
| [`status --check` passes while a shard of receipts has no quorum](status-ignores-system-shard.md) | fixed |
| [`status` reports an outage while leaderships or splits keep moving](status-unavailable-during-transfers.md) | fixed |
| [One cut link makes `status` report a shard that serves as unavailable](status-unavailable-for-cut-link.md) | fixed |
| [A founder that was restarted just after it became ready needed `recover`](stop-after-ready.md) | fixed |
| [A stop of all nodes for longer than `--history` left a gap in the backups](stop-leaves-backup-gap.md) | fixed |
| [With right clocks, a logged offset delayed all retention at a later election](stored-offset-delays-retention.md) | partly fixed |
| [A session read was older than the failed precondition of a retried purge](stored-precondition-lacks-read-timestamp.md) | fixed |
| [A purge on a stream without credit got a late cutoff](stream-credit-cutoff.md) | fixed |
| [A repair never ended if its target's disk filled or stalled](stuck-learner.md) | fixed |
| [After a recovery, the repository listed a time that could not be restored](successor-base-precedes-start.md) | fixed |
| [A successor's nodes use the default purge limits until its directory has served](successor-ignores-limits.md) | fixed |
| [After `recover`, a full repository never expires a file, so it stays full and keeps purged rows](successor-never-expires-full-repository.md) | fixed |
| [A predecessor's later files returned rows that its successor had purged](successor-purge-precedes-backup.md) | fixed |
| [After a recovery, nodes refuse counters, timestamp keys and feeds as invalid](successor-refuses-counters.md) | fixed |
| [After `recover`, a span's writes could not be restored until it had a new base](successor-unprotected-writes.md) | fixed |
| [A system shard's bound outlives the receipt that it names](system-bound-outlives-receipt.md) | fixed |
| [A new table took the name of an absent one](table-number-reuse.md) | fixed |
| [A take-over fenced a writer that had returned during its question](take-over-fences-returned-writer.md) | fixed |
| [A take-over did not count a cluster that was still restoring as a running writer](take-over-ignores-restoring-writer.md) | fixed |
| [A take-over never fenced a writer that appended faster than it read](take-over-livelock.md) | fixed |
| [A take-over shortened a legal hold for all later restores](take-over-shortens-legal-hold.md) | fixed |
| [After a take-over, a restore returned the history that had been rolled back](take-over-unprotected-writes.md) | fixed |
| [A tenant could not import a file without a header](tenant-import-denied.md) | fixed |
| [A tenant's import loses its rows to a purge that had finished](tenant-import-now-precedes-purge.md) | fixed |
| [A tenant's undo was denied its own held rows after its marks](tenant-undo-releases-marked-rows.md) | fixed |
| [Many tenants that exhaust their quotas block the holds of other tenants](tenants-fill-holds.md) | partly fixed |
| [Two old disks and a founder that missed a growth serve as a cluster of three](three-founders-serve.md) | fixed |
| [Status asked for nodes that were running instead of naming their loss](three-manifests-status.md) | fixed |
| [A quorum of three voters waits for a third clock](three-voters-lack-clocks.md) | fixed |
| [`if_timestamp` passes against the winner of a tie](tie-lost-update.md) | fixed |
| [One timestamp ahead of the clocks ends the ordering of a client's later writes](timestamp-ahead-hides-others.md) | fixed |
| [In TypeScript and asyncio, `getTimestamp` overtakes the start of an earlier feed](timestamp-overtakes-feed-start.md) | fixed |
| [A truncated line of `--tuples-from` sets a policy on a whole tenant](truncated-tuple-widens-policy.md) | fixed |
| [A quoted tuple element merged keys that are not UTF-8](tuple-invalid-text.md) | fixed |
| [The erasure of a person leaves the messages that were posted as in the tutorial](tutorial-posts-outlast-erasure.md) | fixed |
| [The tutorial's retention policy removes the members of other channels](tutorial-retention-removes-members.md) | fixed |
| [Feeds take every stream of a TypeScript client's connection](typescript-feeds-exhaust-streams.md) | fixed |
| [Unbounded unary calls block a TypeScript process's event loop](typescript-retries-block-event-loop.md) | fixed |
| [TypeScript seals a span under a random name if the name is undefined](typescript-undefined-seal-name.md) | fixed |
| [One S3 request without a response stops a node's change files for a minute](unanswered-upload-loses-writes.md) | fixed |
| [Large unary requests were buffered without limit](unary-receive-memory.md) | fixed |
| [No critical alert fired for a shard with three full disks](unavailable-no-alert.md) | fixed |
| [One object that cannot be deleted stops the expiry of the others](undeletable-object-stops-expiry.md) | fixed |
| [An import's undo deleted the rows of a finished import](undo-deletes-finished-import.md) | fixed |
| [A paused node marked purges undone after the revocation had succeeded](undo-mark-outlives-revocation.md) | fixed |
| [An undo marked its purge although the backup repository was unreachable](undo-marks-purge-in-repository-outage.md) | fixed |
| [An undo marked purges that its holds did not keep, and its rerun exited with 0 without their rows](undo-marks-unheld-purges.md) | fixed |
| [`--undo NAME` restored no row of a purge that had been given up and repeated](undo-name-misses-given-up-purge.md) | fixed |
| [Undoing a policy's latest purge returned the rows of its earlier ones](undo-of-replacing-receipt.md) | fixed |
| [An import's undo outlasted the history](undo-outlasts-history.md) | fixed |
| [One tenant's marks made another tenant's undo time out](undo-reads-all-tenants-marks.md) | fixed |
| [An import's undo gave a finished import's rows new timestamps](undo-renews-finished-rows.md) | fixed |
| [A live row that an import's undo restores survives a purge with an earlier cutoff](undo-renews-restored-rows.md) | fixed |
| [An import repeated its undo for every retention purge](undo-repeats-for-retention.md) | fixed |
| [The undo of one purge returned rows that only another had removed](undo-returns-surviving-rows.md) | fixed |
| [A user without `write` marked a purge undone](undo-without-write.md) | fixed |
| [A running policy removed the rows of its undone purge again](undone-policy-purge-removed-again.md) | fixed |
| [A batch with other values got `Already run` after an undo](undone-purge-hides-other-values.md) | fixed |
| [After an undo, each lookup of a restored row walks the later tombstones](undone-purge-slows-scans.md) | fixed |
| [A request without a fence can still take effect after its caller has gone](unfenced-sealed-purge.md) | fixed |
| [A shard on disks from before `upgrade finalize` records no gap](unfinalized-disks-record-no-gap.md) | fixed |
| [Until `recover finish`, purged rows are readable without `read-held`](unfinished-recovery-skips-read-held.md) | fixed |
| [Unknown protobuf fields bypassed the write limits](unknown-field-amplification.md) | fixed |
| [A merge before `upgrade finalize` broke intact backups](unlogged-gap-breaks-backup.md) | fixed |
| [A base that a node writes under an absent mount is published](unmounted-base-published.md) | fixed |
| [An acknowledged purge is reported as not committed](unpublished-receipt-denied.md) | fixed |
| [Unread responses outside KeyValue had no budget](unread-version-pages.md) | fixed |
| [A node that lost its manifest held a removed replica before the directory recorded the removal](unrecorded-replica-removal.md) | fixed |
| [A dead node that never held a replica delays every receipt](unrelated-failure-delays-erasure.md) | partly fixed |
| [A shard without a quorum stops imports into healthy shards](unrelated-shard-blocks-import.md) | open |
| [A policy removed rows early if they were written during a step backwards that the directory never learned of](unreported-clock-step-removes-young-rows.md) | fixed |
| [A receipt stays erased while a restored disk that never reported holds the rows](unreported-restored-disk.md) | unfixable |
| [Unresolved writes with over 256 keys stop the backups of all keys between them](unresolved-batch-stalls-neighbors.md) | fixed |
| [An export of release 0.1.0 could not be resumed](upgrade-export-resume.md) | fixed |
| [During a rolling upgrade, a restarted node's latest reads hung for 10 s and failed](upgrade-sends-unknown-suspension.md) | fixed |
| [An upgrade during a split left the new shard Unproven](upgrade-split-unproven.md) | fixed |
| [After the upgrade, a corrupt log stopped the node for good](upgraded-log-corruption.md) | fixed |
| [A replica that release 0.1.0 moved away was erased without its logged split](upgraded-split-erased.md) | fixed |
| [The usage of a span with 200 versions was not exact](usage-inexact-estimate.md) | fixed |
| [An estimate that found a corrupt block started no rebuild](usage-unreported-corruption.md) | fixed |
| [`backup verify` continues in the catalog of an earlier command](verify-continues-in-old-catalog.md) | fixed |
| [`backup verify` passed although the default restore was refused for an undone purge](verify-ignores-undone-purge.md) | fixed |
| [A repository without its newest change file passed `backup verify`](verify-misses-newest-change-file.md) | fixed |
| [`verify` stopped a node that could not open a table](verify-open-error-exit.md) | fixed |
| [`verify` passed on corrupt tables whose blocks were in the cache](verify-reads-cache.md) | fixed |
| [`verify` and the default restore refuse a repository just after a take-over](verify-refuses-new-take-over.md) | fixed |
| [Abandoned version scans blocked all purges for minutes](version-scan-backlog.md) | fixed |
| [A bucket with versioning keeps rows that receipts report as gone](versioned-bucket-keeps-rows.md) | fixed |
| [Two shards evict each other's visibility index](visibility-index-thrashing.md) | fixed |
| [Latest reads of several shards waited behind usage estimates and `verify`](wait-behind-usage-and-verify.md) | fixed |
| [A put that waited for a purge with a seal was logged at each retry](waiting-put-logged-again.md) | fixed |
| [After a step forwards, a shorter `--keep` was refused although every base was recent](wall-time-ages-backup-bases.md) | fixed |
| [A feed that starts "now" starts at its first iteration](watch-starts-at-first-iteration.md) | fixed |
| [Nested holds stop the cluster's watermark](watermark-limit-stall.md) | fixed |
| [Admission windows fall to their minimum behind long round trips](window-collapse.md) | fixed |
| [A scan with written_after pays for point-deleted rows every time](written-after-latency.md) | fixed |
| [A zero timestamp dropped its precondition](zero-timestamp-precondition.md) | fixed |
| [A decommission while its zone's other nodes restart puts three voters in one zone](zone-majority-placement.md) | fixed |
