# The ledger recorded a policy without its earlier exemption

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** The exemption's shard failed before the ledger's next round. A restore had only the enclosing policy, which removed the exempt row.

**Cause:** A round skipped the unavailable shard, but recorded the policies of the others with their whole spans.

**Fix:** A change that shortens the retention of a span waits until all its shards have answered. Other changes do not wait. Policies also [pause after a restore](restore-drops-later-seal-and-exemption.md).

**Test:** `TestLedgerHasNoPolicyWithoutItsExemptionInAnUnavailableShard` in `internal/simulation`.

**Cost:** While a change waits, each round lists the rules of its shards again; not measured.
