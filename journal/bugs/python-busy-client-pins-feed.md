# A Python feed never leaves a node that refuses it while another thread calls that node

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** In a partial partition, the feed's node forwarded gets but refused feeds. The feed had no event and no error for 45 s.

**Cause:** The feed advanced the endpoint that all calls share, and each successful get set it back.

**Fix:** A feed goes through the endpoints by itself.

**Test:** `test_feed_leaves_a_node_that_other_calls_prefer` in Python.

**Cost:** None.
