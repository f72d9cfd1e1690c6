# Repeated bases of a shard's first keys delayed the first base of its last keys

State: fixed

**Found by:** a model tester of the fixes for bases, on real processes. [Shorter runs](slow-run-never-published.md) caused it, and no release has it.

**How it showed:** One shard took 130 s to read, with `--every 1min --keep 5min` and no fault. It became restorable after 420 s instead of 130 s, and only for 50 s.

**Cause:** Each published run became due again by itself, and got its own request. A node serves four requests in turn, so the keys without a base had a quarter of its rate.

**Fix:** A shard has one request in progress at a time, and a continuation precedes its other requests. Those stay in the queue, so one that always fails does not starve the rest.
On real processes, the scenario was then restorable after 130 s, and stayed so.

**Test:** `TestRepeatedBasesDoNotDelayKeysWithoutABase` in `internal/simulation`. Without the fix, 210 of its 400 keys have no base.

**Cost:** The replicas of one shard no longer write its parts concurrently. A node that stops answering during a run delays the whole shard's base until the call fails, at most for 10 minutes. No format changes.
