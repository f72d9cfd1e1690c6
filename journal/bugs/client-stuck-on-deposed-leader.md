# A busy Go client keeps retrying at a deposed leader

State: fixed

**Found by:** a model tester of replication.

**How it showed:** A leader lost its links to its peers but not to the clients, and stepped down 3 s before the next election. A client with four or
more concurrent calls then completed none for 54 s, until it refreshed its routes.

**Cause:** An answer without a leader, in the same term, does not replace the cached hint. The search for a leader holds calls back, and the monitor
sends each call that was held back to the hinted leader, so no retry reaches a follower.

**Fix:** The retries of a search alternate between a follower and the hinted leader.

The first attempt only stopped preferring the leader during a search. Each call then alternated by itself, so all 50 asked a follower before any asked the
leader again. A leader that served again without a new term was found late, and `TestRefusedBacklogReturnsToTheSameLeader` failed.

**Test:** `TestConcurrentWritesLeaveADeposedLeader` in `client`. In the reproduction the client followed the new leader after 100 ms.

**Cost:** A hinted leader that serves again in its old term is found up to one backoff later.
