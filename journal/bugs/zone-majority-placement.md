# A decommission while its zone's other nodes restart puts three voters in one zone

State: fixed

**Found by:** a model tester of related code paths.

**How it showed:** With two nodes of a zone down for 10 s and the third decommissioned, 11 of 13 shards had a majority in one zone.

**Cause:** A copyset was filled only from live nodes, and the zone limit was a penalty.

**Fix:** If every live node would exceed the limit, the copyset takes a node that is down but not leaving. The move waits until it returns,
or until its repair delay ends.

**Test:** `TestDecommissionKeepsTheZoneLimitWhileTheZonesOtherNodesAreDown` in `internal/directory`.

**Cost:** Such a decommission or repair waits for up to `--repair-delay`.
