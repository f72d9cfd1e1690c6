# Bounding callers' timestamps

## Problem

A read timestamp or cutoff could exceed the shard's highest timestamp by `--max-clock-offset`, and then became the
highest. Twenty calls moved a shard nine seconds ahead; at ten minutes it refused every request ID as expired.

The same rule was also too strict. After a majority of clocks had been wrong, one shard could be far ahead of the
others. A purge of both took its cutoff from the first, and its home shard refused that as being in the future.

## Options

| Option | Result |
|---|---|
| Limit by the clock and the shard's own highest timestamp, without the sum | Stops the ratchet. Any fixed limit has an edge: what one node accepts and returns, a node with a slower clock refuses. |
| Make the refusal retryable just above the limit | Covers clocks within the offset, and no others |
| Spread the highest timestamp with the directory's reports | A second late, and absent while the directory is down |
| **Poll all nodes when a timestamp is above the limit** | Exact, and free for ordinary requests |

A timestamp is allowed up to the clock plus the offset, or up to the highest that any node has logged. Accepting the
second kind raises no maximum, so there is no ratchet. Polls are shared by waiting requests and 100 ms apart.

The simulation now fails a run that refuses a timestamp that it has returned. That found two wrong guesses, in 5 of
12,000 seeds: a node that answers may be unverified and have lost the entry, and a node that has just started may
know no other nodes. Both now make the poll inconclusive, and the error `UNAVAILABLE`.

The simulation had used the ratchet to put one shard ahead of all clocks. It now tells the shard's nodes that the
timestamp was issued, and reads at it. Proposing a `Resolve` instead [hid a bug](audit.md#changed-fault-tests).
