# Version gates and rolling upgrades

## Problem

Every release up to 0.6.0 needed a full stop. A cluster version existed, but nothing tested it. The handshake sent one version as both bounds, the
first start raised the directory's format, and apply ignored unknown protobuf fields, so mixed releases would have diverged silently.

## Finding fields that a replica does not understand

| Option | Result |
|---|---|
| Look for unknown fields in the decoded message | Not built. It needs reflection, or a walker for each message, and misses a known field that is used too early. |
| A first version in each entry's header | Not built. It trusts the proposer's annotations, so it misses exactly the forgotten one. |
| **Scan the encoded bytes against a table compiled from the descriptors** | 161 to 165 ns and no allocation for a `prepare` with one put, on a busy machine. Plain puts have another encoding, and are not scanned. |

In one `perf` profile of `measure saturated`, with 17,000 samples of servers and generator, the scan's own functions had 0.08%. With all of
`protowire`, which other code uses too, the bound is 0.6%.

The leader runs the same scan, because an older leader would otherwise log a field that a newer node forwarded, and stop every replica. It returns
an error instead of panicking: shards reach a version one by one, so a retry can succeed. The simulation fails on that error's log line.

First versions are in a Go table, not in a protobuf option. Logged messages include those of `kv.proto`, whose users would all have had to import the option.

**Wrong guess:** that no stored entry has an unknown field. Releases up to 0.2.0 logged whatever fields a client had sent. At cluster version 1,
those are discarded within a client's messages. Version 2 is strict.

## Finalization

The first design compared the versions in the nodes' records. A record stays as it is while its node is down or returns to the old release, so
a finalization could stop several running nodes at once. Asking each node narrows that window, but does not close it.

Now every node is asked, then every node stores the version in `cluster-version`, and then the directory raises it, in a write that checks that
these nodes are all of its members. So no old binary starts on an intact disk of a finalized cluster, and peer messages can follow the cluster
version too. The cost: a finalization that fails in its second step leaves some nodes unable to return. Releasing them would need a fenced abort, which was not built.

Tests race a rollback and a join against it at 30 delays each. They found that the error after a concurrent join said "nothing was changed", although nodes were pinned.

## Checks

Until a baseline is set, both sides of the comparison have the same source, so it proves little. To test the checks, a baseline was set in a
copy of the repository (1.4 MB). All passed; then four changes were made together:

| Change | Found by |
|---|---|
| A logged field without a gate | The comparison of stored fields |
| `>=` for `>` in the release of receipts | The replay, in both directions |
| A higher `IDENTITY` format at the first start | The rollback of real processes |
| A renumbered field of a peer request | `buf breaking` |

The replay does not cover what leaders decide outside the log, and the simulation's old release differs only in its highest version.
