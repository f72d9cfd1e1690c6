# Slow disks keep a purged bound from being merged away

State: fixed

**Found by:** a model tester who checked a record of clients' requests.

**How it showed:** With log syncs of 40 ms and 20 cross-shard batches a second in the previous shard, every merge was given up, and the purge was never erased.

**Cause:** The shards waited a fixed 200 ms for their unresolved writes. Each batch that they refused meanwhile also logged an abort, which counted as an unapplied
command.

**Fix:** They wait until a write has been unresolved for 2 s, after which later attempts end at once. That alone failed in the simulation, so a drained shard also
refuses aborts, which would change nothing.

**Test:** `TestSlowDisksDoNotDelayTheErasureOfABound` in `internal/simulation`.

**Cost:** A merge can refuse cross-shard writes for 2 s in each of its two shards, instead of 200 ms. With simulated syncs of 70 ms it took 0.8 s.
