# A machine that is restored with its memory passes for a paused one

State: outside the fault model

The manual admitted it, and a review by a model found two pieces of evidence that the nodes discarded.

**No general fix exists.** Let N, 4 and 5 acknowledge a write. Restore N with its memory, and let 4 and 5 fail. Nodes 1, 2 and N then have exactly the state of a run in which the write never
reached N. That run has only two failures and must make progress, so this one does too, and loses the write. Only larger quorums, or a counter outside the machine, avoid that.

**What is detected.**

- The witness holds the kernel's boot ID, so a `/dev/shm` that is restored after a reboot counts for nothing.
- A heartbeat names the last committed entry that the follower has acknowledged in that term. A voter that lacks it has been rolled back: it records a loss, and is rebuilt. Without this, it
  rejected every append and kept its vote. The review suggested that the leader act on a rejection at or below its match index. But a delayed rejection looks the same, whereas the follower's
  proof holds for a heartbeat of any age, and needs no new message.

Each shard is checked by its own leader, and only while that leader's term lasts.

**Tests.** `TestWitnessOfAnotherBootIsEmpty`, and `TestHeartbeatRevealsAMachineRestoredWithItsMemory`, which sends a false acknowledgement because a simulated process cannot be copied. No real virtual
machine was restored. `TestMachineRestoredWithItsMemoryLosesNoWrite` is expected to fail.

**Cost.** The witness grows by 37 bytes. A revealed replica is rebuilt by a snapshot, although the missing entries would do.

## Second reading

Model-labelled, by reading only. **The argument holds.** A change file may have the write, but is uploaded seconds after the acknowledgement. And no node can tell this election from any other, so every failover would have to wait for the repository.
Only detection is left to try: report a shard whose change files or receipts have a commit that its leader lacks.
