# The two largest chaos scenarios have not passed

State: open

- Group: Gaps in the tests
- Trigger: The two largest chaos scenarios run
- Effect: They have not passed
- Workaround: None

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** `thousand` has never passed: [its pre-split saturates the cores and the disk](../results-of-0.1.0.md#thousand). `promotion` has never run to its end.

**Cause:** Both need an idle machine with much disk space. `promotion` writes until every node has compacted, which now takes twelve flushes: an attempt wrote 38 GB, and filled its disk.

**What is left:** Both must run to their end with their limits unchanged. There is evidence for their subjects:

- On an idle 32-core machine, the promotion of 75 shards took 1.1, 1.4 and 1.8 s at `cdbae709`, against a limit of 2 s, and 1.2, 1.3 and 2.3 s in 0.13.0. Each run was stopped after 58 s, before the tenfold backlog.
  On four busy cores it took 2.1 s, and 1.7 s with one shard.
- [960 nodes on 120 machines](../fleet-of-0.14.0.md#targets) form and serve with 100,000 shards. That run does not compare a node's connections and traffic with those of 120 nodes, as `thousand` does.

**Test:** `go run ./cmd/tidemark-chaos run promotion thousand`. No expected-failure test in `go test` shows this: the symptom is a time on
real processes at full size, which is neither deterministic nor quick.
