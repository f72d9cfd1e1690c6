# A restore had rows newer than its seals and policies, and removed exempt rows

State: fixed

**Found by:** a model tester that followed the leads of others.

**How it showed:** The directory was down for 50 s, during which an exemption and a seal were acknowledged. The restore exited with 0 without either, and the enclosing policy removed the exempt row.

**Cause:** Change files continue without the directory, but only the ledger has rules. Policies ran as soon as the shards opened.

**Fix:** The default time is refused if the ledger ends over 30 s before it. After every restore, policies wait for `recover finish`, as after a recovery: the last
seconds can lack an exemption too. Capping the time at the ledger's was rejected, because one unavailable shard stops that. With `--at` or `--allow-stale`,
the operator repeats the rules since `Purges through`; change files do not have them.

**Test:** `TestRestoreWithAnOldLedgerIsRefusedOrRunsNoPolicyUntilItIsFinished` in `internal/simulation`.

**Cost:** No policy removes a row until `recover finish`.
