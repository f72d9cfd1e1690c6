# A span leaves its parent only once a quorum holds the child

## Problem

The quorum that logs a split may hold the only copies of the split-off rows. [The first fix](skipped-splits.md) made a removed
replica ask its peers whether its logged split was committed, and erase itself after 10 s without an answer. A model-labelled review
withheld the answer for 15 s and then destroyed two disks: no copy remained, on 10 of 10 seeds.

## Options

| Option | Result |
|---|---|
| Wait for the answer without a timeout | Safe, but every peer that the replica knows may have left, and erasure then never finishes |
| Send parent and child in one snapshot; finish on a quorum of reports | In a design model, the snapshot can replace a child with acknowledged entries, and a move of the child can block the parent permanently |
| **Keep the parent's replicas until each child has committed an entry** | Chosen. A commit proves a durable quorum, and removal needs no special case. |

The parent's leader takes the evidence from its own replica of each child. That alone deadlocks if the child moves away first. So a
committed descriptor of the child that lacks the leader's replica ID counts too.

The leader refuses descriptor changes when it proposes them. Refusing them in `Apply` would change the result of logs from 0.1.0, which have
no `FinishSplit`. The generation in each command makes the leader's check sufficient.

One pending split was planned, but the field is a list. It reuses the field in which 0.1.0 stored its last 64 splits, so that all of those are
pending after an upgrade, and no snapshot skips one. A replica that 0.1.0 had already removed
[first applies its split](bugs/upgraded-split-erased.md).

## Exhaustive check

`TestSplitRules` calls the production decision functions from a model of one split, one child and five voters. It covers snapshots, moves of both
shards, and two lost or old disks: 758,779 states, with no lost copy and no deadlock. Elections and rejoin are abstracted.

| Faulty rule | Violation | States searched |
|---|---|---|
| A replica that logged the split is removed | Lost copy | 94 |
| A snapshot skips a logged split | Lost copy | 78 |
| The split finishes once the leader has the child | Lost copy | 225 |
| Only a local replica of the child counts | Deadlock | 1,380 |

The faulty rules also test the search. A faster state key omitted one field, and the third of them was no longer found.
