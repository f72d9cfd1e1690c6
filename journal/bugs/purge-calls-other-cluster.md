# The Go client sent holds and seals to another cluster

State: fixed

**Found** by a model tester of the clients. After a node of another cluster took over an address, it served one call in five on holds,
seals, receipts and versions. Acknowledged legal holds did not exist.

**Cause.** These calls opened their own channel, and never attached the cluster ID.

**Fix.** Every call outside a stream goes through `callAddress`, which attaches it. An interceptor on the channel was rejected: its zero
node ID would override the one that streams attach.

**Test.** `TestEveryCallNamesItsCluster` finds the methods of `Client` by reflection, so a new method without the guard fails it.

**Cost.** Two metadata fields per call; not measured.
