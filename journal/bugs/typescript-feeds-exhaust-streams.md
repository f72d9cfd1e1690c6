# Feeds take every stream of a TypeScript client's connection

State: fixed

**Found by:** a model tester of the public interfaces.

**How it showed:** With 4,095 feeds open on one endpoint, a put of 40 KB, a purge and a seal each timed out on an idle node.

**Cause:** A node admits 4,096 streams on a connection, and the client has one channel for an endpoint's feeds and calls. By reading, so has the
Python client.

**Fix:** In TypeScript and Python, feeds have their own connections, with up to 2,048 on each.

**Test:** "feeds leave streams for the other calls" in TypeScript, and `test_feeds_leave_streams_for_other_feeds_and_calls`. The reproduction's calls succeeded
beside 4,200 feeds.

**Cost:** One more connection to an endpoint with feeds, until the client is closed.
