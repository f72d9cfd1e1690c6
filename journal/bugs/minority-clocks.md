# Two wrong clocks moved the timestamps ahead for good

State: fixed

- **Found by** a model tester of the core.
- **Symptom.** Two of five clocks were 30 days ahead, and one of those nodes restarted. Every later timestamp was 30 days ahead, so retention left its
  rows and no purge was erased.
- **Cause.** A restarted node took the median of the first three clocks that it knew, of which two could be wrong. Its next cutoff became a durable
  floor on every voter.
- **Fix.** A reference needs five clocks, or three that agree; smaller clusters need correspondingly fewer. Taking the median once the silent peers
  time out was rejected, because a partition would then cause the same harm.
- **Wrong guess.** Clocks first had to agree within `--max-clock-offset`. One of 32,000 seeds stalled with two nodes down and offsets of 450 ms in both
  directions, so the limit is twice that setting.
- **Test.** `TestRestartedNodeNeverFollowsTwoWrongClocks`.
- **Cost.** With two of five nodes down and a wrong clock among the other three, or one down and two wrong, a restarted node assigns no timestamp
  until a clock is corrected or a node returns.
