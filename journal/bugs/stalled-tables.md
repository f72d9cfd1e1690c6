# A leader whose tables volume stalls keeps its leaderships

State: fixed

**Found by:** a model tester of the core.

**How it showed:** With `tables/` frozen on the leader and its log healthy, puts failed with `OVERLOADED` and gets timed out for the 80 s
observed.

**Cause:** Only the log's sync delay counted as disk health. The write buffers filled, and the applies paused.

**Fix:** A pause of the applies counts as disk delay from its third second on. It is compared with the peers as before, so a node that is
only as overloaded as the others keeps leading.

**Test:** `TestLeaderWhoseTablesStallHandsOver` in `internal/store`.

**Cost:** The node's shards still wait for about 2.5 s. A node whose flushes alone cannot keep up is reported as having a stalled disk.
