# With two or four labelled machines, the clocks tolerate fewer faults than without labels

State: fixed

**Found by:** a model tester of the failure domains, on real processes with a build that offsets the wall clock. The journal had listed the second case. No release has it.

**How it showed:** With five nodes on two machines, the clock of the machine with one or two nodes was an hour ahead. Its nodes led with that time, and new writes failed because their IDs
were over 10 minutes behind. With five nodes on four machines, two nodes were down and the other three restarted: no shard elected a leader. The controls without labels passed.

**Cause:** Each machine counted as one clock. Of two clocks, a node takes its own. Of four, it needed three that agree, although two machines can hold a quorum.

**Fix:** Below three machines, each node counts as a clock. From three on, only a minority of the machines may be wrong, so two of four suffice.
A quorum on one of three or more machines still needs a second clock, because one machine may be wrong.

**Tests:** `TestWrongClockOfOneOfTwoMachinesIsOutvotedByTheOtherNodes` and `TestQuorumOnTwoOfFourMachinesGetsAClockReference` in `internal/liveness`.

**Cost:** Two of four machines with the same wrong time are followed while the others are down. They already kept that time while all four ran.
