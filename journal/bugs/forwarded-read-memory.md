# Many forwarded reads of large rows exceed the memory limit

State: partly fixed

- Group: Outages and crashes
- Trigger: About 1,000 forwarded reads of 4 MiB rows start at once, on a shard whose recent results were small
- Effect: A node of 256 MiB can exceed that
- Workaround: Read fewer at once

A model tester of the server's guards read values of 4 MiB through nodes that forward them, under `--memory 256MiB`. With 2,000 concurrent gets a forwarding node
peaks at 250 to 430 MiB, and with 1,000 multi-gets at 350 to 550 MiB. Memory is the only broken promise: the nodes were normal 2 to 7 s after the load.

**Cause.** A forwarded read is charged for its request, because the size of its rows is unknown. Heap profiles of the multi-gets showed 130 to 170 MiB in use, of which
64 MiB were the rows of unfinished multi-gets, a limit that ignored `--memory`. The rest of the peak is presumably garbage beyond Go's soft limit.

**Fix.** That limit is about an eighth of `--memory`. The peak stayed at 485 MiB, so this alone is not enough.

**Second fix.** A forwarding node charges each read the size of its shard's recent results, or 4 MiB before the first. Reads beyond an eighth of the memory wait,
but each shard may have one. The next page of a read goes first: in arrival order, no multi-get finished. These are three runs of 8 s over eight gRPC streams, on a loaded machine:

| Load | Peak before, MiB: forwarding node; leader | After | Successful reads before; after |
|---|---|---|---|
| 2,000 gets of 60 rows | 203 to 517; 285 to 447 | 199 to 229; 247 | 116 to 165; 161 to 692 |
| 1,000 multi-gets of 3 rows | 163 to 564; 263 to 279 | 178 to 185; 162 to 190 | 0 to 56; 33 to 155 |

**What is left.** If a shard's recent results were small, the large reads that start before the first large result are not bounded. Nor is the number of shards.

**Failed attempt.** A forwarding node had one slot for each 32 MiB of the store's memory. An attempt without a slot accepted at most 64 KiB, the leader
replaced a larger result by a refusal, and the read was then retried with a slot. On five nodes of 256 MiB, with one node forwarding for 8 s, on a loaded machine:

| Load | Peak without it, MiB: forwarding node, highest other | With it | Successful reads without, with |
|---|---|---|---|
| 2,000 gets of 5 rows | 443, 253 | 248, 245 | 268, 1,191 |
| 2,000 gets of 60 rows, which exceed the write buffers | 494, 265 | 728, 599 | 90, 118 |
| 1,000 multi-gets of 3 rows | 511, 260 | 762, 1,315 | 3, 3 |

Each figure is one run. Dropping the result on the worker instead of the loop did not help the multi-gets (1,415 and 1,085 MiB in two runs). A leader still reads or copies
each row that it then drops, and presumably does so faster than the garbage is collected, because sending no longer slows it. No heap profile
checked that. The attempt was not kept. The next one should pass the limit down to the table reader and the page builder, so that they stop before they allocate.

**Tests.** `TestUnfinishedMultiGetsHoldAShareOfTheMemory` and `TestForwardedGetsReserveMemoryForTheirRows`, whose last case is an expected failure.

**Cost.** Nodes below about 600 MiB refuse large concurrent multi-gets earlier. Blocked reads of a shard with large or unknown results delay its other forwarded reads.
