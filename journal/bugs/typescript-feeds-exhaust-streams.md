# Feeds take every stream of a TypeScript client's connection

State: open

**Found by:** a model tester of the public interfaces.

**How it showed:** With 4,095 feeds open on one endpoint, a put of 40 KB, a purge and a seal each timed out on an idle node.

**Cause:** A node admits 4,096 streams on a connection, and the client has one channel for an endpoint's feeds and calls. By reading, so has the
Python client.

**Fix:** None was tried. Feeds could have channels of their own, as in the Go client.

**Test:** The expected failure "feeds leave streams for the other calls" in `clients/typescript`.
