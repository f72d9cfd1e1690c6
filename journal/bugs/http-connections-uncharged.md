# HTTP connections are charged to no memory budget

State: open

- Group: Outages and crashes
- Trigger: Thousands of HTTP connections or unfinished handshakes stay open
- Effect: No budget bounds their memory
- Workaround: Restrict access to the port, or lower the limit of open files

**Found by:** the project's own review; the journal admitted it.

**How it showed:** A node of 64 MiB keeps 4,096 idle HTTP connections open, and refuses none. Its memory was not measured.

**Cause:** Only the connections of clients are [charged](../limiter.md). File descriptors alone bound HTTP connections and unfinished handshakes.

**Fix:** None was tried. Both could be charged to the budget of connections.

**Test:** The expected failure `TestIdleHTTPConnectionsStayWithinTheNodesMemory` in `internal/server`. It does not cover handshakes.
