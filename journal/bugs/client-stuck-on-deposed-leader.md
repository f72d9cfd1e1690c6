# A busy Go client keeps retrying at a deposed leader

State: open

**Found by:** a model tester of replication.

**How it showed:** A leader lost its links to its peers but not to the clients, and stepped down 3 s before the next election. A client with four or
more concurrent calls then completed none for 54 s, until it refreshed its routes.

**Cause:** An answer without a leader, in the same term, does not replace the cached hint. The search for a leader holds calls back, and the monitor
sends each call that was held back to the hinted leader, so no retry reaches a follower.

**Fix:** None was tried. The client could stop preferring a node that has refused a call as no leader since the search began.

**Test:** The expected failure `TestConcurrentWritesLeaveADeposedLeader` in `client`.
