# With a short `--every`, the last keys never got a base

State: fixed

**Found by:** a model tester of the operator's tools, on real processes.

**How it showed:** A base of all keys took 45 s, and `--every` was a minute. After 180 s, the first 17 shards had 135 bases, and the other 28 had none.

**Cause:** Each plan put the due spans in key order, and the first ones were due again before the last ones had their turn.

**Fix:** That of [unavailable shards](dead-shards-starve-bases.md): keys keep their turn.

**Test:** `TestNewPlanKeepsTheTurnOfEachKey` in `internal/backup`.

**Cost:** None beyond that fix.
