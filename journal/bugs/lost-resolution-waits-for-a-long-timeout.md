# A lost resolution is repeated only after 24 s

State: fixed

**Found by:** a scripted test, after a change of the schedule. It had passed because its fault ended a few milliseconds before an attempt.

**How it showed:** The messages that resolve a cross-shard write were dropped for 21 s, while their nodes stayed connected. The parts then stayed prepared for 24 s more, and the erasure missed its deadline of 20 s.

**Cause:** Each attempt without a response doubles the timeout of the next, because the size of a response is unknown. That of a resolution is small.

**Fix:** An attempt of such a step takes at most 12 s, plus the time to transfer its write.

**Test:** `TestPartIsResolvedSoonAfterALongLossOfItsOrder` in `internal/simulation`.

**Cost:** A participant whose every commit takes over 12 s gets the step repeatedly.
