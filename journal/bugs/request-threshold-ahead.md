# A shard refuses all writes after many clients had clocks that were ahead

State: fixed

- **Found by** the project's own review.
- **Symptom.** With the clocks of the nodes and of 1,025 clients a day ahead, the clients' results expired. After the correction, every
  write failed with `REQUEST_EXPIRED` for a day.
- **Cause.** A shard remembers the expired IDs of 1,024 clients. Beyond that it raises one threshold for all clients, here to a future time.
- **Fix.** The threshold must stay: with bounded memory, a shard cannot tell every new ID from an evicted one with the same time. So the
  sender adapts. The refusal has the threshold as its `timestamp`, and the leader accepts an ID with exactly that timestamp, although it
  is ahead of the clocks. The Go and Python clients, and a node for a write without an ID, repeat the write with it, but only if no
  attempt had an unknown outcome. Nothing that is stored changes.
- **Second fix.** `CreateSeal`, `RemoveSeal`, a named purge without an ID and the Node.js example were still refused. They now adapt in the same
  way, and the node leaves the upper limit of a seal's ID to the leader. A client from before this release must be upgraded.
- **Rejected.** Refusing only the evicted interval shortens the outage, but moves it to the day when the true time gets there.
- **Tests.** `TestWritesResumeAfterManyClientsHadWrongClocks`, which also repeats evicted writes, and
  `TestExpiredWriteTakesTheRequiredIDTimestampOnlyIfNoAttemptWasApplied` with its Python and Node.js counterparts,
  and `TestExpiredChangeOfSealsTakesTheRequiredIDTimestampOnlyIfNoAttemptWasApplied` with its Python counterpart.
- **Cost.** Until the true time reaches the threshold, each write of that shard takes a refused attempt and a backoff, and the last
  results of each client stay in memory. Changes of seals then have equal ID timestamps, so none gets priority over an opposite one.
