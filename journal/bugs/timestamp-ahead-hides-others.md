# One timestamp ahead of the clocks ends the ordering of a client's later writes

State: fixed

**Found by:** a model reviewer, by reading. A test with scripted nodes confirmed the value that the client sends.

**How it showed:** After one commit timestamp that was a day ahead, every later write had that one as its `after_timestamp`. The nodes ignore such a value, so
the client's writes to other shards [lost their order](known-scan-order.md) for a day.

**Cause:** A node could not tell such a value from a caller's mistake, and ignored both.

**First fix.** The clients kept a second timestamp, the highest that was at most 20 minutes ahead of their own clock. A timestamp between `--max-clock-offset` and
20 minutes ahead still hid the lower ones, because a client knows neither the nodes' clocks nor that offset.

| Design | Verdict |
|---|---|
| The node lowers the value to its limit | One client keeps the clocks a whole offset ahead, where peers begin to ignore them. |
| The client drops a timestamp once a write commits below it | That write is already out of order. |
| A response marks a timestamp that is ahead, and a write carries two | New fields in every call, and the write is still below the marked one. |
| Verify the value by [the poll](../future-timestamps.md) | Each commit exceeds the last poll's result, so a client that alternates between two shards waits 100 ms for each write. |
| **Verify it, and raise the verified bound at half the speed of monotonic time** | Chosen. Polls are rare, and the clocks catch up even if a caller always sends the bound. |

**Fix:** The write's leader stamps above `after_timestamp`, or refuses one that the cluster never issued. The clients keep one timestamp again.

**Tests:** `TestWriteCommitsAboveItsAfterTimestamp`, `TestOrderedWritesAheadOfTheClocksNeedFewPolls` and `TestAfterTimestampsCannotKeepAShardAheadOfTheClocks`. One
simulated write in 16 sends the highest timestamp that any client has received, and the checker compares its commit.

**Cost:** One comparison for most writes. A shard that is far ahead now moves the other shards of its clients ahead too, as scans and cutoffs already did.
