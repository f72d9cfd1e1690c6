# Simulation invariants and profiles

## Problem

The simulation judged the protocol by what clients saw. A broken rule shows that way only if more faults follow: a lost copy
needs two lost disks, and an unconfirmed read needs a deposed leader and a newer write. A model-labelled review found that 13 of 48
injected bugs survived, and that 6,000 seeds missed the [skipped split](skipped-splits.md) with its fix removed.

## Design

- **Polling instead of hooks.** The simulation reads each replica's state between callbacks of the loop. Event hooks would have to
  be placed again in a rewritten core, and a missing call would disable a check silently. Polling costs production nothing.
- **Reads are checked by causality.** Each simulated message carries the last send that its sender had received from its
  destination. That shows a round trip since the read arrived without knowing any message type, so the check also fits
  confirmation per node. Any message counts, heartbeats too, which can hide one violation but not a frequent one.
- **Copies are counted by log position**, not by searching files for values. A restart compares the model with the disk.
- **Timeouts are scaled in the environment**, by the rate of the monotonic clock, jumps of it, and timers extended by their duration.
  A setting for each of some 70 constants would have reached into every package, and would miss each new one.
- **Client eviction needs no shorter lifetime.** The clients' clocks are late by almost ten minutes.

## Wrong guesses

- "The log knows which entries are synced." An entry that erasure rewrites before its first sync ends looks unsynced. That raised
  false alarms in 17 of 300 seeds, then in 9 of 5,000 and 2 of 6,000, until each append was followed to its own batch.
- "A jump of the monotonic clock affects only timeouts." Nodes extrapolate their peers' wall time with it, so jumps of two hours
  moved timestamps. They are now limited to 25 s per seed.
- "With invariants, any dense distribution finds the old bugs." The first sixteen profiles did not find the skipped split or the repeated
  recovery term in the first thousand seeds. Each needed a profile that makes its precondition common.
