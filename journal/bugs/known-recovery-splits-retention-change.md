# A recovery keeps an exemption in only some of its shards, and the enclosing policy removes exempt rows

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** One shard of a `forever` policy lost it in a recovery. `retention list` showed it whole, `recover finish` succeeded, and that
shard's exempt row was removed.

**Cause:** Each shard stores its own copy of a policy, and nothing compared the copies before the policies resumed.

**Fix:** `recover finish` compares the policies that cross each shard bound on both sides, and refuses with the first that differs. Repeating the
change repairs it. Copying the newer state automatically was rejected: a shard without the policy may have lost its creation or kept its removal, and
no removal is stored by span. The listing still shows such a policy whole, and a change that every shard has lost still needs the runbook's
repetition.

**Test:** `TestRecoveryIsNotFinishedWhileShardsDisagreeAboutAPolicy` in `internal/simulation`.

**Cost:** `recover finish` makes two reads for each shard, and fails while one that has a copy is unavailable; not measured.
