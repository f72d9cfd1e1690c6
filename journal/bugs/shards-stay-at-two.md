# Shards kept two voters under a leader with two addresses in `--join`

State: fixed

- **Found by** a model tester of [the fix for former sole voters](former-sole-voter-serves.md), on real processes. That fix caused it.
- **Symptom.** A founder restarted with five addresses, and the new nodes listed only the first two. All five joined, but the three of nine shards that node 2 led
  kept two voters, and nothing named the cause (2 of 2 runs).
- **Cause.** Only the leader's list could permit a growth, although the safety argument needs just one voter that would wait on an old disk.
- **Fix.** In a shard of two voters, a replica whose list does not have two addresses says so in a flag of its messages. The leader adds a voter if it or the other voter has such a list.
- **Rejected.** A transfer of the leadership after each refusal. Two voters with short lists would exchange it without end.
- **Test.** `TestShardGrowsUnderALeaderWithAShortListIfItsOtherVoterHasALongOne` failed in 10 of 10 seeds.
- **Cost.** One message flag, in peer protocol 5.
