# A long round trip gave no clock reference

State: fixed

- **Found by** a model tester of the core.
- **Symptom.** With round trips above half of `--max-clock-offset`, a rolling restart stopped the cluster, although all clocks were equal.
- **Cause.** Every such sample was discarded.
- **Fix.** A slow sample bounds the peer's time, and moves the last estimate, or at first the own clock, into those bounds.
- **Test.** `TestLongRoundTripsGiveAClockReference`.
- **Cost.** On such links an offset below the round trip goes unnoticed.
