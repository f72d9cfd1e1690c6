# The recipe for a consistent export could read the past

State: fixed

- **Found by** a model tester of suspected bugs.
- **Symptom.** A scan of one span, at the timestamp of a latest scan of another, idle span, showed a purged row.
- **Cause.** Each read was right for its timestamp. The recipe did not say where that timestamp comes from, and a latest read's covers only its own
  span.
- **Fix.** The recipe uses `GetTimestamp` of all spans. The reproduction, which takes the first scan's timestamp, is unchanged and still shows the old
  state.
- **Test.** The audit checks `GetTimestamp` against every acknowledged write.
- **Cost.** None.

## Why the timestamp stays old

The reproduction expects that the timestamp of a latest read of shard A is at or above every write that shard B has acknowledged. Let the two have no node in common, and delay
the messages between them. B keeps committing, at timestamps that A's nodes cannot bound without trusting a clock. So the read must ask B, or its answer depends on a clock.

| Option | Why not |
|---|---|
| Ask every shard | Each get would cost a round trip to the whole fleet, and fail with any shard. `GetTimestamp` asks just the spans that the caller names. |
| Log an entry at the clock's time when the shard's timestamp is old | A replicated write for each read of a cold channel. The recipe would then work in tests and fail under skew, or within the permitted age. |
| Return the clock's time without an entry | A later leader could commit below it, and a served read would change. |

The manual states the rule, and the changelog has the recipe. `TestTimestampOfAllSpansShowsAPurgeBesideAnIdleSpan` runs it.
