# A recovery founds a successor

## The problem

`tidemark recover` let single shards elect leaders without their missing voters, and the cluster kept its ID. A missing disk could then return with
committed entries that the recovery had given up. Epochs and lineages ordered such histories in replicas, snapshots, catalogs, routes and receipts.
About twenty entries of this journal are bugs of that mechanism, and [two recoveries that did not know each other](bugs/recovery-conflict-unresolved.md) could not
always be ordered. Lineages also assumed that a shard keeps its start key for ever, which rules out merges.

## Options

| Option | Verdict |
|---|---|
| Ban the missing nodes by ID | Rejected by argument. An old copy of a survivor's disk lacks the ban, and is not banned itself. |
| A new cluster ID, planned from the running nodes | Rejected by argument. Healthy shards split and move between the reports and the switch. The live plan remains as the preview, so most refusals freeze nothing. |
| A new cluster ID, with the existing permits | Rejected by argument. A permit names incarnations, so each restart voids it, and a replica without a copy has none. |
| Keep one replica of each shard, and copy it | Rejected by argument. It copies all data after a mere power loss. |
| Ballots between concurrent commands | Not needed. Delivery in the order of node IDs acts as a lock order. |
| Freeze, plan, restart, and two permanent election rules | Chosen. [Architecture](../docs/internals/architecture.md#recovery) describes it. |

Permits became unnecessary because a successor starts without promises. An excluded voter has acknowledged nothing in it, and a damaged one has lost nothing
that it acknowledged in it.

The plan counts the whole selected log as committed. The planner then knows each final descriptor, and can add an entry. That ended four outages:
[the joint configuration](bugs/joint-configuration-stall.md), [the corrupt child](bugs/corrupt-child-blocks-recover.md), [the corrupt parent](bugs/corrupt-parent-blocks-recover.md) and
[the erased voter](bugs/power-loss-waits-for-erased-voter.md).

## Wrong guesses

- **The newest log has every committed entry.** Not once a quorum is gone: a later term can have committed an older entry at the same index. The planner starts from the highest commit index.
- **A log has every purge up to its last timestamp.** Earlier releases assumed that too. A deposed leader's uncommitted entries can be later than a purge that it lacks.
  The plan stores the timestamp at the commit index, and names the purges beyond it.
- **The first endpoint identifies the cluster.** The model of concurrent commands found it alone in the successor of a run that had lost the race.
- **One survey is consistent.** At seed 5,886 a survey saw one node with a plan, and the others before they froze, and so excluded a healthy node. The command checks again after its own freezes.
- **A voter that has logged its own removal can be ignored,** because both halves of a joint configuration have its entries. But the old voters alone commit the start of
  that configuration. The planner's model lost an acknowledged write at seed 4,467, and a test of real stores repeated that with two missing nodes. The plan now cuts that log before the removal.
- **Only the selected log creates children.** At seed 2,128 the child's one replica was corrupt, while lagging parents still had the split to apply.
- **A split has a child.** The store narrowed a parent's reserved span only when it started children.
- **The log can be written without the loop.** That held in the simulation and on tmpfs. On ext4 a direct write completes on the loop, so each node that discarded a replica exited.
  A model tester found it on real processes.
- **A node ID belongs to a disk.** In 13 of 5,000 simulation seeds, a node repeated its registration in the successor, and got the ID that the recovery had excluded.

## Checks

| Check | Result |
|---|---|
| The planner on 50,000 model clusters, each recovered up to three times | 134,953 plans and 10,175 refusals, with 77,061 joint configurations, 15,916 logs without tables, 242 merges and 30 planned splits. Two faulty nodes lose no write. |
| Three interleaved commands that can crash, 50,000 seeds in each of two variants | One more run leaves all nodes in one successor, or a quorum if the commands reached different nodes. |
| The simulation, with crashes during the recovery | 400 seeds pass. |
| Four mutants of the planner, 8,000 seeds each | The model finds three. The fourth ignores the highest commit index, and has a test of its own. |

The model's merge is one atomic step, because the product has none yet. The model has no cross-shard writes.

## Cost

In one run on a busy machine, the command took 1.1 s for 19 of 20 nearly empty nodes. Large nodes were not measured; each opens its files three times.

With a backup repository and a missing node, the command also [watches the repository](bugs/recovery-partitioned-history.md) for 14 s.

Every shard stops for a recovery of one. Missing nodes must be emptied. A data shard that has lost its majority
[stays unavailable](bugs/lost-shard-blocks-recovery.md), once the operator has stated that its missing voters are destroyed. Nodes keep every plan, with one record for each shard.

## The protocol

1. Each node that answers stores a random freeze token, restarts without running its replicas, and reports their logs.
2. A pure function makes the **plan**. For each shard it selects the newest log that has every entry which a voter knows to be committed, and
   counts all of that log as committed. Each key goes to the shard with the highest committed generation. A parent whose log has lost
   a split gets one more entry, which gives up the keys of its surviving children.
3. The command delivers the plan in the order of node IDs, and stops at the first refusal, so one of two concurrent plans gets all its members.
   A node accepts only a plan that names its token. A later run takes the plan from any node that has it.
4. Each **member** discards the replicas that the plan does not keep, its recorded losses and its copy of the directory, and restarts.
   The directory's first leader stores the plan's descriptors, and declares all other nodes destroyed.

Every replica then starts Unproven, and two permanent rules decide the recovery elections. They do not wait for a voter that is no member, because it has
acknowledged nothing in the successor. And a log that ends before the selected one is no candidate.

Each node keeps all plans, and a new node gets them when it joins. The successor's commits are above every inherited timestamp. An earlier purge is
`given_up` unless the selected log of each of its shards is known to have it. Each shard also records the purges that its loads have exempted, and the plan
lists them, so they stay `undone` if the directory loses their marks.
