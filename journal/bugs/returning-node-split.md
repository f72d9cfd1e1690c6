# A node that returned without replicas caused a split

State: fixed

`TestReturningNodeCausesNoSplit` failed once an unrelated change had altered the timing of its simulation. A node that led 4 of 21 shards
split one by load, five seconds after a seventh node had returned empty.

**Cause.** A node compares its load with that of a shard's voters, or with the cluster's mean if that is higher. The empty node lowered that mean.

**Fix.** The mean of the node's peers, which all have replicas, is a third bound. The test is unchanged.

**Cost.** Slightly fewer splits by load; not measured.
