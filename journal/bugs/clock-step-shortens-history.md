# Clocks that stay ahead on most nodes shorten the history for good

State: outside the fault model

- **Found by** the project's own review.
- **Symptom.** All clocks were an hour ahead for longer than the step filter's delay. After their correction, a read 16 s back failed
  although the history was a minute.
- **Cause.** The GC threshold followed the whole of a lasting step, and never decreases.
- **Fix.** Erasure can absorb a lag of the threshold of a quarter of the time between `--history` and `--erasure-deadline`, 5 hours by
  default. That much of a step is now followed only after a whole `--history` of monotonic time, also by a process that started after the step.
- **Test.** `TestHistoryOutlastsALastingStepThatErasureCanAbsorb`.
- **Cost.** After an outage, a lowered `--history` or a released hold, a process that is younger than `--history` keeps up to that much
  more history. Before, that ended after an hour.

## What is left

A larger step shortens the history by the excess, which `TestHistoryOutlastsALastingForwardStepOfAllClocks` shows. Each leader that starts
under a step also advances the threshold by one GC interval.

**No fix covers every step.** Let H be the history and D the erasure deadline, and take S between D − H and D. A row is purged, and then:

1. All machines are suspended, or switched off, for S. Their wall clocks are right.
2. The same happens for an instant, and all wall clocks step forward by S.

A monotonic clock stops during a suspension and restarts with the machine, so every node has the same disk, clocks and messages in both runs,
and acts alike. In the first, the row must be erased within D − S. In the second, it must stay readable for H, which is longer. One run
breaks a promise. Tidemark waits for the step delay and then erases, so the first run is [late by at most that delay](erasure-late-after-outage.md).

The proof leaves steps from 5 to 20 hours open, with the defaults. Keeping the history through those would leave the rewriting of all
files less time than its schedule has, and was not tried.
