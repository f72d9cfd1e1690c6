# `import` refuses an export that has an origin before March 1973

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A row was imported with `--timestamp` in 1972. The import of its export stopped at that row.

**Cause:** The files' parser had its own lower limit, above that of the flag and the servers.

**Fix:** It uses the servers' limit of 1971, which still refuses today's time in microseconds or larger units.

**Test:** `TestEveryOriginThatAServerAcceptsIsRead` in `internal/cli/rowfile`.

**Cost:** None.
