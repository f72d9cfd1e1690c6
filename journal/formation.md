# Formation with emptied or crashed founders

## Emptied founders

A cluster was founded by two nodes and grown to five. Both founders lost their disks, which is within the fault model. They
found each other empty at the `--join` addresses, founded a second cluster, and answered that acknowledged rows were absent.

The empty nodes hold no evidence: their state equals that of a first start.

| Option | Result |
|---|---|
| An explicit `init` command | The only option that is safe under every partition. It breaks every documented way to start a cluster. |
| A `--new-cluster` flag | It stays in the configuration file, so it is still set after the disks are lost. |
| Require three or more founders | Safe for two lost disks, but ends clusters of one node. |
| The witness file on tmpfs | It is gone after a reboot or on a new machine. |
| Let the remaining members tell the empty nodes | Chosen. |

Peers already redial a lost node within 200 ms, so an empty node reads their hellos. The first guess was that this suffices. It
does not once the founders' replicas have moved, because nobody dials them then. The directory's leader therefore also probes its
`--join` addresses every 500 ms. A new node listens for 1.5 s, so the first start of a local cluster now takes about 1.6 s.

A contacted node joins the caller only if both have the same `--join`. Otherwise it waits: an unrelated new cluster that reuses
an address must not become part of the old one.

That alone left a timeout in a safety property: after a site's outage, two emptied founders that start first still found a new
cluster. So a cluster no longer grows beyond a list of one or two addresses, and a second cluster takes three lost disks. This
costs one restart when a development cluster grows, and `tidemark local` does that itself. The listening period now matters only
outside the fault model.

## Crashed founders

A waiting node kept its token in memory, so that a copy of its directory could not claim its identity. Three founders that crashed
after the first had stored the founding record returned with new tokens, and left no quorum. Storing the token at the start would
give every clone of a waiting machine the same identity. The first founder now asks each founder to store its token, in a second
round of probes, just before it writes the record.

## A stale member list at startup

`TestClusterDoesNotGrowBeyondAShortJoinList` failed once on a busy machine. The founder was stopped half a second after the third node had
joined, restarted with the short list, and kept running. The check ran only at startup, on the members that the node knew at that moment.
It now repeats while the node runs.

A model-labelled review of the first version found that it also stopped a node whose event loop had stalled for 5 s, counted an emptied node
and its old record as two members, and let an unlisted node probe forever.

## An explicit command after all

The listening period and the guard for short lists both failed on real processes, and `tidemark init` replaced them: see
[the second cluster](bugs/known-second-cluster.md) and [the bypassed guard](bugs/join-guard-bypassed.md). The contacts remain, so that emptied
founders find their cluster.
