# One timestamp ahead of the clocks ends the ordering of a client's later writes

State: partly fixed

**Found by:** a model reviewer, by reading. A test with scripted nodes confirmed the value that the client sends.

**How it showed:** After one commit timestamp that was a day ahead, every later write had that one as its `after_timestamp`. The nodes ignore such a value, so
the client's writes to other shards [lost their order](bug-known-scan-order.md) for a day.

**Cause:** The Go and Python clients kept only the highest timestamp that they had received.

**Fix:** They also keep the highest that was at most 20 minutes ahead of their own clock, and send it while the other is beyond that. The nodes accept a client whose clock
is 10 minutes behind, so they would have ignored the higher one.

**Tests:** `TestTimestampAheadOfTheClocksDoesNotHideLowerOnes` and its Python counterpart.

**Cost:** One reading of the clock for each response; not measured.

## What is left

While a received timestamp is between `--max-clock-offset` and 20 minutes ahead, it still hides the lower ones. The Go test shows it. A client knows neither the nodes'
clocks nor that offset. These designs were worked through, and none was built:

| Design | Drawback |
|---|---|
| The node lowers the value to its limit | One client keeps the clocks a whole offset ahead, where peers begin to ignore them. |
| The client drops a timestamp once a write commits below it | That write is already out of order, and so are those after the clocks have caught up. |
| A response marks a timestamp that is ahead, and a write carries two | It needs new fields in every read and write. This is the one to try. |
