# The largest cross-shard batch of small keys takes a node beyond its memory

State: partly fixed

- Group: Outages and crashes
- Trigger: Several batches across shards, each of about 100,000 keys or more, are unfinished at once
- Effect: Replicas can exceed `--memory`
- Workaround: Write smaller batches, or one at a time

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of access and limits showed it on real
processes.

**How it showed:** A batch of 838,860 keys of 4 bytes took the replicas to between 282 and 704 MiB under `--memory 256MiB`.

**Cause:** An unfinished cross-shard write is kept decoded, at over 100 bytes for each mutation, and one node may decode it as the gateway,
the home shard and a participant. The budgets count its encoded size.

**Fix:** A leader refuses a cross-shard write, or its part of one, that has more operations than the store has KiB of memory: 204,800 under
`--memory 256MiB`. It does so before it logs the write, and after it has looked for an earlier attempt's result. The same batch is now
refused, and the peak fell from 531 to 234 MiB, which is the cost of receiving it.

**What is left:** The limit is for one write. Only each gateway's budget of requests bounds how many are unfinished at once, so concurrent
large batches through several nodes can add up on a replica. That case was not run. Pending and prepared writes would have to stay encoded,
which was not attempted: reads, seals, reservations and splits all search their decoded mutations.

**Tests:** `TestCrossShardWriteAboveTheOperationLimitIsRefused` in `internal/coordinator`, and the expected failure
`TestUnfinishedCrossShardWriteTakesAboutItsEncodedSize` in `internal/shard`.

**Cost:** Nodes below about 1 GiB refuse some batches that they used to accept.
