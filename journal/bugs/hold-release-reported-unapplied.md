# hold release ended a hold after it had reported a failure

State: fixed

**Found** by a model tester of the operator's tools. After a timeout or an interrupt the command exited with 3 or 1, which mean "not
applied", and the held rows were then erased.

**Cause.** The command line classified the error of every administration call as that of a read.

**Fix.** A change of holds or purge settings that was sent and not refused exits with 4. Giving the calls on roles, nodes and shards the same
error was tried and undone, because those commands poll through unavailability. They instead remember that a change was sent and not refused,
and turn a final 1 or 3 into 4. That includes a revocation that is stored but unconfirmed, which was documented to exit with 3.

**Test.** `TestChangeThatWasSentAndNotRefusedHasAnUnknownOutcome`, `TestChangeOfRolesNodesOrShardsThatMayHaveTakenEffectHasAnUnknownOutcome`.

**Cost.** Scripts that expect exit code 3 from these commands must also expect 4.
