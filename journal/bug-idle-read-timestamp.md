# The recipe for a consistent export could read the past

State: fixed

- **Found by** a model tester of suspected bugs.
- **Symptom.** A scan of one span, at the timestamp of a latest scan of another, idle span, showed a purged row.
- **Cause.** Each read was right for its timestamp. The recipe did not say where that timestamp comes from, and a latest read's covers only its own
  span.
- **Fix.** The recipe uses `GetTimestamp` of all spans. The reproduction, which takes the first scan's timestamp, is unchanged and still shows the old
  state.
- **Test.** None of its own: the audit checks `GetTimestamp` against every acknowledged write.
- **Cost.** None.
