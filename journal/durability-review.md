# Review of the durability and identity fixes

A model-labelled review, by a model that did not write the fixes. It read rejoin, permits, pending splits, failed applies, file
identity, formation, cluster identity, revocation, move fencing, the upgrade and import against their promises.

## Faults found and fixed

| Fault | Test |
|---|---|
| A node started on another cluster's `tables/`, counted as intact, and held that cluster's rows. Only `verify` noticed. | `TestNodeRefusesTheTablesOrLogOfAnotherNode` |
| A role change in progress retried after its caller's revocation, and gave it `admin` back, in 3 of 3 runs. | `TestRoleChangeInProgressDoesNotUndoTheRevocationOfItsCaller` |
| A decommissioned node served a cutoff to a revoked user. | `TestDecommissionedNodeServesNoRevokedUser` |
| A decommissioned node on an old disk accepted a voter's snapshot from a lagging replica, while it counted as erased. | `TestDecommissionedNodeRefusesAVoterSnapshotOnAnOldDisk` |
| A running import never listed a receipt that was published after one with a commit timestamp over a minute later. | `TestImportFindsAReceiptThatIsPublishedAfterLaterOnes` |

Two fixes cost availability. A process creates no data replica from a snapshot until it has reached the directory once. An import
stops, resumably, if any shard stays without a leader.

## Tests

One older fault test had lost its subject: its deposed leader no longer logged the retry. With the entry's erasure watermark
removed, the erasure tests and 300 seeds passed. `TestRetryOnADeposedLeaderDelaysTheErasureReport` is back in its first form.

| Check | Result |
|---|---|
| 5,000 seeds of three new distributions: old files during splits; moved disks during moves and partitions; corruption with I/O errors and full disks | One false "early commit": the checker dropped unsynced appends at a split. |
| Three upgrades of five nodes of 0.1.0, killed under cross-shard load, purges and splits | `verify` was consistent. Two were compared row by row with 0.1.0 restarted on a copy: only writes in progress at the kill differed. |

## Limits that remain

- A machine that is restored with its witness still undoes a purge. The fault model excludes that.
- Emptied founders learn of their cluster only if a member reaches them within 1.5 s. Only the first five `--join` addresses are
  founders; a later address prevents a second cluster only if it answers. The fault model excludes the loss of all founders.
- 0.1.0 could move a parent's replica away before the split's child had a quorum. The new release erases that replica without
  applying its logged split. A child that is available has a quorum, so the upgrade requires that no shard is unavailable.
- The owner files cover whole directories, not single files that are copied in, and directories of 0.1.0 have none at first.
