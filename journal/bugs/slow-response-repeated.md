# The Go client repeats a call whose response is slow, until its deadline

State: fixed

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** Through a link that needs 1.5 s for a response of 2 MiB, a get was sent six times and failed at its deadline of 4 s.
TestMultiGetEnforcesItsLimits has failed in the same way under the race detector.

**Cause:** A connection counts as silent until a whole response has arrived, and only requests have an allowance for their transfer. The
client withdraws the attempt, and the next node is as slow.

**Fix:** The arrival of a part of a response restarts the connection's silence: each 16 KiB on a direct connection, and each read that is
larger than a control frame on a gRPC stream. The get above is then sent once. A stream whose `DialOptions` replace the transport credentials
is not observed; `Options.TLS` is.

**Test:** `TestPartsOfAResponseEndTheSilenceOfAGRPCStream` and `TestPartsOfAResponseEndTheSilenceOfADirectConnection` in `client`. They replace a
test that counted attempts, whose result depended on the machine's speed.

**Cost:** One reading of the clock for each part; not measured.
