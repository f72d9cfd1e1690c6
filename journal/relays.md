# Relays around a failed link

## Problem

With only the link between two leaders cut, each still has its majority, so no election ends the fault. The home shard's leader
asked the participant's followers, and each named the leader that it could not reach. Every cross-shard write and purge of the two
aborted until the link returned. The same cut between any node and the directory's leader stopped the report of every erasure.

## Options

| Option | Verdict |
|---|---|
| Move one leadership | A shard has many partners, so a move that suits one pair can break another. The balancer would move it back. |
| Route around the link in the transport | It covers every method, but failure detection, boot IDs and peer authentication all assume a direct connection. |
| Let followers always forward | A stale route would cost a second hop for good, and a plain `NOT_LEADER` would become an unknown outcome. |
| **A follower forwards when the sender says that it cannot reach that leader** | Chosen. One hop, and no change while links work. |

Liveness covers only nodes that share a shard, and only heartbeats. For other nodes, or when only calls are lost, each prepare and each
resolve would first wait for a timeout of 0.6 or 2.5 s. So a node that times out in silence becomes a suspect, and is avoided until it
answers a probe. In the simulation, for eight kinds of cut, every write after the first takes under 100 ms.

An attempt on an unwatched node ends after 150 ms of silence if another node leads, which is true of every relay. A relay is therefore
polled while it waits, and given up after 300 ms of silence.

## Not covered

Raft messages are not relayed; [the leadership moves](bugs/known-cut-link.md) instead. A leader that [reaches no replica](bugs/known-partial-partition.md)
of another shard relays through any peer. A purge's size
check asks the leader first, which costs 1 s if liveness does not report the cut.

## Raised timeouts hid a cut link

The audit had one write wait over 5 s. Four nodes had been paused shortly before, so every failure timeout was raised, and both ends of
the cut link still counted each other as live. Each of up to three attempts then ran into its own timeout. A call now takes a relay
once its target has been silent for the shortest timeout, 500 ms. In the simulation, a write that is sent at the moment of the cut takes
under 3 s, and the next under 100 ms.

## Leaders and bad links

Three rules cover bad links. Followers replace a leader whose round trips exceed the failure timeout. A leader that reaches no quorum
of healthy followers hands over to one that reaches more nodes. A leader that has not reached a replica for 2 s hands over to a voter that
reaches more of the shard's replicas, and the balancer gives no shard to a voter that reaches fewer. If no voter reaches all, a follower sends the
cut-off replica a snapshot from time to time, so that it meets the erasure deadline.
