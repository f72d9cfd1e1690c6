# The old limits of purges applied after a crash

State: partly fixed

**Found by:** a model tester, once. A scripted simulation then showed it in every run, and a model tester of the operator's tools in 21 of 60 restarts of real processes (0 of 20 with the fix).

**How it showed:** `purge settings` lowered a limit, and all nodes lost power. They restarted while the directory had no leader, and accepted a purge above the new limit.

**Cause:** Purges continue without the directory, on each node's copy of the settings. The change was acknowledged before the other nodes had it, and before any copy was durable.

**Fix:** A change of a limit returns once every node that answers within 3 s has stored it durably. A node that has missed it gets the newer limits from the replicas that measure the purge.

**What is left:** The old limits apply if the receiving node and the replica that it asks in every shard of the purge have all missed the change, and none has reached the directory since.
They cannot tell that from a cluster without a change. Closing it means refusing either purges without the directory, which the manual promises, or the change while any node is down.

**Tests:** `TestAcknowledgedLimitsApplyAfterARestartWithoutTheDirectory`, and the expected failure `TestLimitsApplyOnALeaderThatHasMissedTheirChange`.

**Cost:** A change of a limit makes one call to each node, which writes its copy of the directory. With a silent node it takes 3 s. One more method and field between nodes.
