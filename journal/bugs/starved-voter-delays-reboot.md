# One starved machine keeps its shards down after a reboot of all

State: open

- Group: Outages and crashes
- Trigger: All machines reboot, and one with thousands of replicas lacks CPU time
- Effect: Its shards repeat their recovery elections for minutes
- Workaround: Give that machine CPU time, or stop it and run `tidemark recover`

**Found by:** [a run of 960 nodes](../fleet-of-0.14.0.md#the-reboot).

**How it showed:** 2,444 replicas had no leader 83 s after the last machine's start.

**Cause:** Not traced. Such an election needs every voter, and its timeout follows the median peer's delay.

**Fix:** None. [One attempt](../../experiments/repeated-recovery-votes/README.md) was withdrawn.

**Test:** None: no reproduction in virtual time exists yet.

**Cost:** None.
