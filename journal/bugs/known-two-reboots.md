# One dead node and two reboots stop a shard, although four nodes run

State: unfixable

- Group: Outages and crashes
- Trigger: One voter is down and two others reboot
- Effect: The shard waits although four voters run
- Workaround: Start the fifth, or `recover`

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of the clients' record showed it on real
processes.

**How it showed:** One of five voters died, and two rebooted, which loses their witnesses. The shard waited until an operator ran `recover`.

**Cause:** A rebooted node cannot prove that its disk is not an old copy.

**Why there is no fix:** The dead node and the two rebooted ones are a quorum. They may have elected a leader and committed a write without
the other two, after which the two disks were rolled back, which the fault model allows. The four survivors then have exactly the state of
the harmless run, so serving in one run loses a write in the other. A marker of a clean shutdown is copied with the disk, and proves
nothing.

**Test:** `TestShardServesAfterOneNodeDiesAndTwoReboot` in `internal/simulation`.
