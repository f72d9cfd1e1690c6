# The copy that a moved sole node left behind serves after its cluster has grown

State: fixed

**Fix.** [Shards no longer gain voters](../replication-factor.md), and the length of `--join` decides nothing. The rest of this entry describes the earlier design.
Regression tests: `TestDiskWithFewerVotersThanTheReplicationFactorDoesNotStart`.

- **Found by** a model tester of [the fix for former sole voters](former-sole-voter-serves.md), on real processes. `b80e273` has it too.
- **Symptom.** A sole node's directory moved to another machine, and the cluster grew to five. The old machine, which had not rebooted, then started with five addresses.
  It returned a purged row and acknowledged a put that was lost (5 of 5 runs, and 2 of 2 beside four running members). After a reboot it waited (2 of 2).
- **Cause.** The old machine's witness matches its disk. [The argument for moved directories](../moved-directories.md) needs a member of the quorum that holds the
  successor's rejoin, and a quorum of one has none. Two voters show it if both disks were left behind, or if the other is a restored one with exactly two addresses in `--join`.
- **Test.** `TestKnownBugDisksThatMovedFoundersLeftBehindElectALeader` is expected to fail, for one and for two founders.

## Why no fix keeps the documented growth

Before a growth, the manual stops a sole node and starts it on the same machine with a longer list, whose other nodes need not run. The old machine does exactly that:
it has the same disk, witness and flags, and its peers can be unreachable. The move writes nothing there. So both serve, or neither does.

| Attempt | Result |
|---|---|
| Ignore the witness in a small shard whose list is long | Built. The documented restart then waited for `recover` in every seed, and no cluster of one or two nodes grew. |
| Ask the listed nodes for a later configuration, and serve after a timeout | Not built. It would narrow the case with running members, but safety would depend on that timeout. |

**Workaround.** After a move, delete the data directory on the old machine, or reboot it.
