# The old limits of purges applied after a crash

State: fixed

**Found by:** a model tester, once. A scripted simulation then showed it in every run, and a model tester of the operator's tools in 21 of 60 restarts of real processes (0 of 20 with the fix).

**How it showed:** `purge settings` lowered a limit, and all nodes lost power. They restarted while the directory had no leader, and accepted a purge above the new limit.

**Cause:** Purges continue without the directory, on each node's copy of the settings. The change was acknowledged before the other nodes had it, and before any copy was durable.

**First fix, replaced:** A change returned once every node that answered within 3 s had stored it, and the measuring replicas returned their nodes' copies.
The old limits still applied if all of those had missed the change. The guess that closing this meant refusing either purges without the
directory, or the change while any node is down, was wrong: a shard's quorum is a third place to store it.

**Fix:** A change returns once every shard has logged the limits. The size check already read each shard through its leader, for the routes, and
now gets the limits in that response, so it has no further round trip. Logging only their version, as [for roles](../revocation.md#shards-log-the-version),
was rejected: the limits are two numbers, and a node with an old copy would have had to refuse purges until the directory returned.
A purge above the node's limit of shards asks one shard whether that limit was raised.

**Tests:** `TestAcknowledgedLimitsApplyAfterARestartWithoutTheDirectory`, `TestLimitsApplyOnALeaderThatHasMissedTheirChange` and `TestRaisedLimitsApplyOnANodeThatHasMissedTheirChange`.

**Cost:** A change of a limit logs one entry in each shard, and fails while one has no quorum.
