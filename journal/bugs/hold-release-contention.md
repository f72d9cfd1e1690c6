# Any user could starve holds, exports and revocations

State: fixed

A model tester of guards released an unknown hold from 2,000 loops. Other tenants' `hold create` and `export`, and a revocation, failed after 10 s.

**Cause.** Each such call rewrote the GC policy, and all calls competed in one compare-and-swap. Renewals competed in the same way.

**Fix.** Releasing an unknown name leaves the policy alone. A node runs one update of a setting at a time for each user, so a user's
surplus calls wait behind its own. The release must still fence an abandoned creation. An entry for each name would let anyone flush the
[fence log](../fences.md), so each user has one entry for all unknown names.

At first each attempt waited for a report before it wrote. With 400 renewal loops on each of five simulated nodes, another user's creation
and release still took 2.7 s in one of ten seeds. Only a finished call waits for a report, and then every seed took under 2 s.

**Tests.** `TestReleaseOfAnUnknownHoldLeavesThePolicyAlone`, `TestOnePrincipalCannotStarveAnothersUpdate`. In one run of the original case on the fixed build, all four commands succeeded.

**Cost.** One user's changes of holds are serial on each node, and each waits for a report, of which a node sends at most 20 a second.
