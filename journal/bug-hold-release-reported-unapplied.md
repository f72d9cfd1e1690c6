# hold release ended a hold after it had reported a failure

State: fixed

**Found** by a model tester of the operator's tools. After a timeout or an interrupt the command exited with 3 or 1, which mean "not
applied", and the held rows were then erased.

**Cause.** The command line classified the error of every administration call as that of a read.

**Fix.** A change of holds or purge settings that was sent and not refused exits with 4. Extending that to roles, nodes and shards was tried
and undone: a revocation is documented to exit with 3 when it is stored but unconfirmed, and the commands on nodes and shards poll through
that code. The manual says that those may have taken effect.

**Test.** `TestChangeThatWasSentAndNotRefusedHasAnUnknownOutcome`.

**Cost.** Scripts that expect exit code 3 from these commands must also expect 4.
