# An unavailable shard of receipts stopped all bases, but not their expiry

State: fixed

**Found by:** a model tester of the operator's tools, on real processes.

**How it showed:** With `--keep 60s` and a shard of receipts without a quorum, no span got another base. After 220 s the last one was deleted, and no row could be restored.

**Cause:** `runRound` returned the error of reading the marks after the expiry, but before it planned bases. Each round also waited for three timeouts of 10 s.

**Fix:** Only the confirmation of an undo depends on the marks. After a read has found a shard unavailable, a separate task repeats it, and the rounds do not wait.

**Failed attempt:** With the first change alone, a base needed two rounds of 30 s, which a short `--keep` does not allow.

**Test:** `TestUnavailableShardOfReceiptsDelaysNoBase` in `internal/simulation`.

**Cost:** The ledger may continue one round later after such an outage. The first round of each new writer still waits 20 s, so the test misses its limit on one of ten other seeds,
where slow uploads move the directory's leader twice.
