# The default cutoff comes from a majority

## Problem

A range delete without a given cutoff must remove every write that was acknowledged before the call, and
should remove no write that is sent while it runs. Both must hold with wrong clocks and during an election.

## Options

| Source of the cutoff | Failure |
|---|---|
| The delete's own commit timestamp | Every write that commits while the delete waits is removed. During an election or a retry that is hundreds of milliseconds of messages. |
| The client's clock | A clock that is behind misses acknowledged writes, and one that is ahead removes later writes. |
| The leader's clock or log | Correct, but it waits for an election, and the cutoff moves with the wait. |
| Any one replica | It may lag. In the protocol model this missed an acknowledged write in 670 of 1,000 seeds. |
| **The highest timestamp in the checkpoints and logs of a majority** | Chosen. An acknowledged write is on a majority, and two majorities intersect. It takes one round trip and no leader. |

## What the majority needed

- A reply must include the checkpoint. With the log alone, a truncated log reports no timestamp: 165 of
  1,000 model seeds failed.
- Replies count together only under one descriptor generation, and a replica with an unapplied split or
  membership change refuses. Otherwise a majority of a past configuration could answer.
- A cross-shard write is acknowledged only after every participant has logged its resolution. When a
  retry was answered at the decision, a purge on a participant missed the write in 534 of 1,000 seeds.
- A cutoff across shards is the maximum, so a shard whose clock is behind stamps later writes below it.
  The model removed such a write in 15,944 of 40,000 seeds with skew, and in none without. The
  coordinator therefore announces the cutoff to the shards' nodes. It waits for the leaders alone, for at
  most 10 ms: waiting for all would put one slow follower into the latency of every purge.
- The node that collects the replies can itself be paused, and a retry after a timeout would move the
  cutoff by that timeout. The Go client asks two nodes at once and takes the first answer. The messaging
  profile pays for that second request once per 5,000 rows.

The highest logged timestamp is used, not the replica's clock. It is the lowest valid cutoff, so it
leaves the most concurrent writes in place. On an idle shard the cutoff can therefore be old.

The announcement, the refusal during descriptor changes and that last choice were [replaced](cutoff-fence.md).
