# A deposed directory leader listed old holds

State: fixed

A model tester of suspected bugs cut off the directory's leader, created a hold elsewhere, and listed the holds on the old leader. The
list lacked the hold. `purge settings`, `node list` and `shard list` had the same gap, and an update of a setting could be refused for an old value.

**Cause.** `Directory.Sync` is a report, which the node's own service answers from memory.

**Fix.** These readers first get a sequence from a committed write, and wait for the records up to it. The lists of nodes and shards must
also answer during an outage, so after a second they use the node's copy, and say so with `is_unconfirmed`. A receipt's state comes from a
confirmed read already; the holds that explain its delay [were fixed later](receipt-omits-hold.md).

**Tests.** `TestDeposedDirectoryLeaderConfirmsNoRead`, `TestDirectoryLeaderWithoutAQuorumConfirmsNoList`.

**Cost.** A write of the directory and a report for each list; concurrent ones share them. Not measured.
