# Large writes under the race detector

`TestLargestBatchCrossesShards` sends one cross-shard write of 4 MiB to five processes. Alone and without
the race detector it took 0.9 to 1.3 s on a busy machine, and 7 s once. With the detector it usually missed
the client's timeout of 30 s.

The first guess was CPU starvation. It was wrong: at high priority on 16 cores the test failed too, with
113 s of system time against 48 s of user time. `perf` showed 49% of the samples in page faults, mostly
copy-on-write faults below `runtime.slicecopy`, and the TLB shootdowns that they cause. That fits the
detector's shadow memory, which is read before it is written. The loop copies each entry for each follower, so
it stalled for seconds. Peers declared the node down after 500 ms, and each new leader sent the entry again.

| Attempt | Result |
|---|---|
| `GOMEMLIMIT=4GiB` | Passed in 20 s, in one run |
| `GORACE=clear_shadow_mmap_threshold=4294967296` | About 20 s of system time; passed in 19 s, and failed in a second run |
| Values 32 times smaller under the detector only | Chosen. The run without the detector keeps the full size. |

The underlying limit remains: on a machine so slow that copying one entry takes longer than the failure
timeout, such a write causes elections until it times out.
