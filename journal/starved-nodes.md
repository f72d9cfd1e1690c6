# Starved nodes

## Problem

`TestLargestBatchCrossesShards` writes 16 MiB across shards on five processes. Under the race detector, page
faults on shadow memory make one copy of the entry stall a loop for seconds. Peers declared the leader down after
500 ms, and each new leader sent the entry again. The test took 71 s, and had been given values 32 times smaller
under the detector. `GOMEMLIMIT=4GiB` and a higher `clear_shadow_mmap_threshold` had only made it pass sometimes.

A first start of three nodes had also hung once on an overloaded machine.

## Four causes

Each has a test in `internal/store/starvation_test.go`.

1. **The timeout was fixed**, so a stall that the load causes moved from leader to leader.
2. **Raft repeated the entry.** After a peer is declared down, Raft probes it with the next entry, again after every
   heartbeat. A probe now carries no entry above 256 KiB.
3. **`CheckQuorum` deposed a leader whose followers were live.** Raft's heartbeats wait behind a large entry, in every
   shard that uses the connection; the failure detector's do not. With a live, verified majority the check now takes
   15 s instead of 0.5 s.
4. **A starved node never compared its clock.** An estimate needed a round trip below 250 ms, and a node stamps
   nothing without two estimates. With loop cycles 1 to 3 s apart, a simulated cluster had a leader and refused every
   write for the 120 s of the test. It now serves after 20 to 26 s. That fits the hung start, which had no logs to prove it.

35 real first starts, pinned to one core with 3 or 12 busy loops at a higher priority, did not hang before the fix
either: they took 2 to 15 s. Fair scheduling gives a process that has slept the core soon, so starving it of CPU
is a poor way to delay its wake-ups.

With all four fixed, the test takes 8 s under the detector at its full size.

## Which stalls raise the timeout

| Option | Finding |
|---|---|
| Longer timeout for a peer after each false suspicion | A node that pauses twice keeps its shards for longer the second time, which is the wrong way round. Not built. |
| Heartbeats from another thread | Needs a second connection, hides a loop that hangs, and is outside the simulation. Not built. |
| Each node follows its own stalls | After two nodes have been paused, the failure of a third waits for their long timeouts. Not built. |
| The lower of the own stall and the third highest among the peers | Chosen. Two faults are what a shard tolerates; three are the environment. A majority that does not stall still replaces a leader that does. |
