# A purge that met a paused leader did not apply to a later import

State: fixed

**Found by:** a model tester of the clients and the import.

**How it showed:** A purge of an idle tenant succeeded 2 s after a source's snapshot, while its leader was paused. Its cutoff preceded the snapshot by 5 s, so
the import loaded all 100 rows.

**Cause:** A silent leader lowers a default cutoff to the shard's last known timestamp. That covers every stored row, but a load also compares the cutoff with
origins that no shard has logged.

**Fix:** A cutoff is lowered by at most 250 ms. Beyond that the leader is replaced, as when a logged write would be missed. The remaining error is half the
default of `--max-clock-offset`, to which an as-of time from another machine is exposed anyway.

Never lowering it was rejected by argument: every pause of 83 ms would then depose the leaders of busy shards too.

**Test:** `TestCutoffOfAShardWithASilentLeaderIsCurrent` in `internal/simulation`. The reproduction left out all 100 rows.

**Cost:** A purge of an idle shard whose leader is silent waits for an election, which begins after a third of the timeout, instead of for 20 ms. If that is too
slow, it fails with `CUTOFF_TIMEOUT`, [as it first did](idle-shard-cutoff-timeout.md) with round trips of 20 ms. The reproduction's purge committed about 0.1 s after its cutoff.
