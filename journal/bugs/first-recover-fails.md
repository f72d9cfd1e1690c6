# The first `recover` failed after one of two nodes had rebooted

State: fixed

- **Found by** a model tester of [the fix for former sole voters](former-sole-voter-serves.md), on real processes. That fix caused it.
- **Symptom.** Two nodes had three addresses in `--join`, and one rebooted. `tidemark recover` timed out, and a second one succeeded (5 of 5 runs).
  A node that rebooted with exactly both addresses also waited, if the other had another list and stayed up.
- **Cause.** The running node was intact, so the permit accepted no loss of it. Its own vote then made it a possible old copy, and the election failed.
- **Fix.** [A recovery vote no longer does that](restart-needs-recover.md).
- **Tests.** `TestFirstRecoverServesAfterOneOfTwoVotersReboots` and `TestOnlyTheListOfARebootedVoterDecidesWhetherItsShardWaits` each failed in 10 of 10 seeds.
- **Cost.** The failed election also stopped, by accident, one combination of two old disks: [a copy left behind](left-behind-copy-serves.md) with a long list,
  and a restored disk with exactly two addresses. Those nodes have the same disks, witnesses and flags as in the second symptom.
