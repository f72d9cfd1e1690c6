# The Go client repeats a call whose response is slow, until its deadline

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** Through a link that needs 1.5 s for a response of 2 MiB, a get was sent six times and failed at its deadline of 4 s.
TestMultiGetEnforcesItsLimits has failed in the same way under the race detector.

**Cause:** A connection counts as silent until a whole response has arrived, and only requests have an allowance for their transfer. The
client withdraws the attempt, and the next node is as slow.

**What is left:** No fix was attempted. Counting received bytes as a sign of life would remove the cause.

**Test:** `TestCallWithASlowResponseIsSentOnce` in `client`. It passes with or without the symptom, which depends on the machine's speed.
