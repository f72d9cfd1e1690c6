# One failure detector per pair of nodes

## Problem

A node has about 375 replicas on 16 peers. Raft heartbeats per shard would cost more than the writes,
and a failed leader must be replaced within 800 ms without needless elections under load.

## Design

Each node sends one 42-byte heartbeat to each peer every 100 ms. It says how long ago the sender last
heard the recipient, so a one-way partition is seen on both sides without separate replies. The same
timestamps estimate the peer's clock.

Silence is measured on a clock that stops while the node's own timer is overdue. The alternative, a grace
period after a detected pause, never declares a peer down on a node whose every cycle is slow.

Boot IDs are random, so they have no order. Remembering superseded IDs is wrong: an old process's
handshake can wait in the accept queue, arrive after the new process's, and exclude the live one forever.
A new boot counts only if its handshake, which is a round trip, began after the previous boot was seen.

## What failed

- The first median clock used only live peers. A partition declares peers down one at a time, so for one
  tick two clocks that were an hour ahead were the majority of the remaining three, and the isolated node
  kept that reference. 6 of 20 seeds showed it. A down peer now keeps its last estimate.
- The guess that 160 heartbeats per second would cost under 1% of a core was wrong by a factor of six. A
  wake-up from idle costs 150 to 250 µs on these virtual machines, not 30.

## Idle CPU

20 nodes with 350 to 400 replicas and 13 or 14 peers each, on a loaded machine. The two clusters of each
row ran at the same time, once.

| Change | Before | After |
|---|---|---|
| Wait in the runtime's poller, and use raw socket calls ([event-loop.md](event-loop.md)) | 6.0% | 2.7% |
| Send at multiples of 100 ms on the wall clock, so that arrivals share wake-ups | 3.2% | 2.1% |

With the later changes to the loop, one run gave 1.7% at 375 replicas and 15 peers, 10 s after the
pre-split. Three seconds after a pre-split, on a noisy host, it was 5 to 11%.

The `fleet` scenario then had 2.09%, against its limit of 2%. Besides the heartbeats, the store's maintenance and three
controllers of the runtime each ran every 100 ms. Three clusters ran at the same time, for three intervals of 10 s.

| Aligned with the heartbeats | CPU | Thread wake-ups per second |
|---|---|---|
| Nothing | 1.88 to 2.08% | 185 to 227 |
| The runtime's controllers | 1.87 to 2.01% | 183 to 220 |
| Those and the maintenance | 1.50 to 1.60% | 148 to 188 |

The scenario now has 1.4%. Before the change, a third of the time was the heartbeats' socket writes.

A 200 ms interval would halve the rest, but leaves 300 ms instead of 400 ms for a stall before a needless
election. It was not built.
