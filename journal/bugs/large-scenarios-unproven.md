# The two largest chaos scenarios have not passed

State: open

- Group: Gaps in the tests
- Trigger: The two largest chaos scenarios run
- Effect: They have not passed
- Workaround: None

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** `promotion` took 3.5 s with many shards, against a limit of 2 s, and has not run with its tenfold backlog. `thousand` has
never passed: [its pre-split saturates the cores and the disk](../results-of-0.1.0.md#thousand).

**Cause:** The machines had too little disk space and too few cores. No measurement shows whether `promotion` also misses its limit on an idle one.

**What is left:** Both must run on an idle machine, with their limits unchanged. No such run was attempted: the only machine was shared, with a load
average above 50 on 32 cores.

**Test:** `go run ./cmd/tidemark-chaos run promotion thousand`. No expected-failure test in `go test` shows this: the symptom is a time on
real processes at full size, which is neither deterministic nor quick.
