# An advertised address kept a trailing carriage return

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** With `TIDEMARK_ADVERTISE` from a file with CRLF, the nodes started, but no peer could dial them.

**Cause:** The check trimmed a copy of the address. `--listen` had the same mistake.

**Fix:** Both are trimmed before they are checked.

**Test:** `TestAddressesMayEndInWhitespace` in `internal/cli`.

**Cost:** None.
