# One starved machine kept its shards down after a reboot of all

State: fixed

**Found by:** [a run of 960 nodes](../fleet-of-0.14.0.md#the-reboot).

**How it showed:** 2,444 replicas had no leader 83 s after the last machine's start. On one machine, 24 nodes with 10,000 shards shared four cores, and four of them ran at a lower priority:
26,619 replicas still had no leader after 68 s, and that number had not fallen for 56 s.

**Cause:** Each replica without a leader sent four probes and two nominations every 150 ms, answered or not. A node with 520 replicas thus got up to 55,000 messages per second. Once that
exceeded its capacity, its queue grew without a bound. A recovery election needs its vote, which came after the candidate's timeout, so each vote was for an abandoned election.

**Fix:** A round of probes stays open for the replies that an election needs, with a timeout that doubles up to 10 s, or 0.6 s for a node that sends no heartbeats or once a leader is heard. It nominates once.
The election's timeout and the winner's quorum check add twice the round's extra time. The same 24 nodes then had all leaders after 9 s, with one election per shard.

| Variant, in the test's model with 30, 50, 70 and 100 ms per message | Of 20 cases, without a write in 400 such times |
|---|---|
| Before | 8 |
| One nomination per round | 9 |
| That, and open rounds | 3 |
| **That, and longer timeouts** | 1, in which the starved node is the candidate at 100 ms |

The heartbeats' round trip was the first idea for the timeout. They overtake the replicas' messages, and are not sampled while a peer is down.
[Repeated vote requests](../../experiments/repeated-recovery-votes/README.md) only added to the queue.

**Test:** `TestVoterWithALongQueueCompletesARecoveryElection` in `internal/store`.

**Cost:** After a lost reply, a replica without a leader repeats its probe after about as long as its replies have been missing, and at most 10 s, instead of 150 ms.
