# The restart before a growth from two nodes to three stopped the cluster

State: fixed

- **Found by** a model tester of [the fix for former sole voters](former-sole-voter-serves.md), on real processes. That fix caused it.
- **Symptom.** One node grew to two. After the documented restart of the founder with a third address, and no fault, every shard waited for
  `tidemark recover` (4 of 4 runs). `local start --nodes 1`, `2` and `3`, with reboots between them, timed out.
- **Cause.** The founder started from a checkpoint with one voter, and probed before it had replayed the growth. Its intact quorum failed on the logged
  configuration, so it nominated itself. A recovery vote clears `IsIntact`, and a replica of a small shard that was not intact counted as a possible old copy.
  So one flag stood for two facts: that the replica may trust its votes, and that its disk has not been exchanged.
- **Fix.** `Record.WasIntact` keeps the second fact across recovery votes, and only a disk with neither flag counts as a possible old copy. The log stores it, and clears it
  together with the verified flag. A candidate that holds a later rejoin of the voter ends it too. An intact replica also nominates no one until a quorum of its
  logged configuration has replied, because no winner could commit before that. `local start` waits until the shards have grown, within its timeout.
- **Rejected.** The flag in memory only. A kill after the vote then needed `recover` in 10 of 10 seeds.
- **Why no test failed.** The simulation's `superviseGrowth` ran `recover` for every such wait. It now does so only for a voter whose machine has rebooted or
  whose disk was damaged. With kills as the only fault, 5 of the first 100 seeds of the profile `founders` then failed, and none of 600 after the fix.
  Its restart of a founder then showed [another bug](stop-after-ready.md).
- **Tests.** `TestTwoVotersWithLongListsNeedNoOperatorAfterProcessRestarts` failed in 10 of 10 seeds. The bounds `pair-with-long-lists` and `pair-with-one-long-list` of the
  exhaustive check require that a reboot, and nothing else, makes a replica a possible old copy. `TestLocalClusterGrowsByOneNodeAfterEachReboot` failed in 3 of 3 runs without the wait of `local start`.
- **Cost.** Flag 32 of a log record, in format version 5. A process that is killed between a replica's verification and the next log write still counts as rebooted.
