# A shard refuses all writes after many clients had clocks that were ahead

State: partly fixed

- **Found by** the project's own review.
- **Symptom.** With the clocks of the nodes and of 1,025 clients a day ahead, the clients' results expired. After the correction, every
  write failed with `REQUEST_EXPIRED` for a day.
- **Cause.** A shard remembers the expired IDs of 1,024 clients. Beyond that it raises one threshold for all clients, here to a future time.
- **Fix.** The threshold must stay: with bounded memory, a shard cannot tell every new ID from an evicted one with the same time. So the
  sender adapts. The refusal has the threshold as its `timestamp`, and the leader accepts an ID with exactly that timestamp, although it
  is ahead of the clocks. The Go and Python clients, and a node for a write without an ID, repeat the write with it, but only if no
  attempt had an unknown outcome. Nothing that is stored changes.
- **Rejected.** Refusing only the evicted interval shortens the outage, but moves it to the day when the true time gets there.
- **Tests.** `TestWritesResumeAfterManyClientsHadWrongClocks`, which also repeats evicted writes, and
  `TestExpiredWriteTakesTheRequiredIDTimestampOnlyIfNoAttemptWasApplied` with its Python counterpart.
- **Cost.** Until the true time reaches the threshold, each write of that shard takes a refused attempt and a backoff, and the last
  results of each client stay in memory.

## What is left

`CreateSeal` and `RemoveSeal`, and a named purge without an ID, derive their IDs on the node and are still refused. So are earlier clients.
The end of `TestWritesResumeAfterManyClientsHadWrongClocks` shows it for seals. The same method would serve them, but was not built.
