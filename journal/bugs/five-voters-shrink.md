# Five voters became four after an address was reused

State: fixed

**Found by:** a model tester of splits and disks. `c2d327b` does not have it.

**How it showed:** Node 4 of four moved to a new address, and node 5 registered at its former one. All five ran. Node 5 lost its disk, node 4
moved back, and node 5 was declared destroyed. The shards then had four voters, and three after the next lost disk, so two disks
acknowledged a put. No row was lost.

**Cause:** The second fix for [destroyed voters](destroyed-voter-remains.md) removed a fifth voter if the cluster had never had five nodes
at once. It inferred that from addresses, which nodes can exchange. [The first fix](five-nodes-shrink.md) had failed likewise.

**Fix:** That change is undone, and the directory now observes whether five nodes have run together. Clearing the mark once the addresses differ was rejected: it would be a
third inference from addresses, and the bug that it would fix costs no quorum.

**Test:** `TestFiveVotersRemainAfterAnAddressWasReused` in `internal/directory`.

**Cost:** None. No release wrote the removed field 70 of `NodeRecord`.
