# The catch-up of a returning zone delays all commits

State: fixed

**Found by:** `measure --faults zone` on 21 machines.

**How it showed:** At peak load, the write p99 of the second after a zone's return was 276 to 940 ms, against about 100 during the outage.

**Cause:** The limit of a catch-up charged only the loop's time in reads, most of which workers do. Each leader sent 10 to 20 times its usual bytes.

**Fix:** The rate [follows the latency of the node's commits](../zone-return.md).

**Test:** `TestCatchUpBesideWritesStartsSlowlyAndAccelerates` in `internal/store`.
