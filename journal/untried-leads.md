# Untried leads

These suspicions are neither reproduced nor refuted. They are model-labelled, and by reading unless stated. A lead becomes a [bug](README.md#bugs) once it repeats.
Paths are under `internal/`, unless they begin with `/`, the repository's root.

## Could lose data or give a wrong answer

| Lead | Where |
|---|---|
| A recovery leader's empty entry survives without its `Rejoin`. An election of all five then gives up entries without a new epoch. | `replica/rejoin/election.go` |
| A given-up child that is partitioned from the recovered nodes keeps acknowledging writes. | `store/given_up.go` |
| A recovery of the directory gives up the registration of a node that stays down, so erasure and repair ignore it. | `directory/recovery.go` |
| A machine that is restored with its memory keeps its boot ID, so `isOutdated` hides its restored disk. | `directory/service_reports.go` |
| Three wrong clocks among the first five of a large cluster, or a long first round trip, set the clock reference. | `liveness/median_clock.go` |
| A former leader of the directory resumes, and expires names by an old retention. | `purge/retention.go` |
| A named purge that is retried after `ABORTED` counts as inherited, so `DISK_FULL` in the same call keeps its name and cutoff. | `purge/named.go` |
| With a silent leader, an export's timestamp is seconds old. | `cli/export.go` |
| `export` syncs its file, but not the directory that names it. | `cli/export.go` |
| A running export's renewal recreates a hold that an operator has released. | `cli/export_hold.go` |
| `role list` prints the node's old copy, without a warning, if the directory does not answer. | `access/changes.go` |
| `scanRows` without a span yields no row and no error. | `/examples/node/src/tidemark.ts` |

## Could crash, hang or break another promise

| Lead | Where |
|---|---|
| With 10,001 shards on five nodes, all were unavailable 50 s after a restart. Seen at `128b67c`, on four busy cores. | `store/store.go` |
| `TestDegradedNodesCostAlmostNothing`, with a link of 18 kB/s, had a write of 1.4 s against its limit of 1 s. Seen in 1 of 100 seeds, at an intermediate commit. | `simulation/latency_targets_test.go` |
| A replica that is installing a snapshot while another shard's loss is recorded starts Unproven. | `store/data_loss.go` |
| Two full or stopped nodes leave a shard unrepaired beside a free node. Seen in a unit test at `128b67c`. | `placement/plan.go` |
| A learner is cancelled and restarted in a loop, if its shard's reported size is too low. | `placement/plan.go` |
| Writes to the directory skip the disk check, so they can use up the reserve. | `replica/admission.go` |
| `GetPurge` of an erased purge writes a row, so it fails while the directory takes no writes. | `purge/erasure_time.go` |
| Puts that wait for a stuck purge with a seal are logged again at each retry. | `shard/seals.go` |
| The addresses that restarted members have given never expire. | `server/member_addresses.go` |
| The check of a server's certificate breaks Python endpoints of the form `dns:///`. | `/clients/python/src/tidemark/_endpoint.py` |
| The unit keeps systemd's default start limit, so five quick failures, as with a late volume, end its restarts. | `/packaging/tidemark.service` |
| Names of holds and purges are shared by the cluster, so one tenant can take another's first. | `purge/holds.go` |
| A gRPC connection that stalls within a message keeps its bytes after it has lost its slot. | `server/inbound.go` |
| `countOperations` ignores lists inside list elements, which only `Recover` has. | `server/operation_count.go` |
| A node that has confirmed its catalog, and is cut off before it learns of a move, keeps an unverified replica until it reconnects. Two old disks could complete the former group. | `simulation/absent_files.go` |
| A membership change may wait behind a stalled checkpoint. | `store/` |
| A second damage of the manifest overwrites `MANIFEST.damaged`. | `lsm/kept_files.go` |
| An import's `imported_count` is too high if its file repeats keys. | `cli/` |
| A given-up child that is stopped while it awaits a snapshot may [remain](bug-corrupt-child-remains.md). | `store/given_up.go` |
| `checkSnapshot` and `startChildren` trust a removal without comparing lineages, so a catalog from a given-up history might refuse or erase a valid replica. | `store/lifecycle.go` |
| A removal that arrives while an existing replica installs a snapshot waits for the next report. | `store/snapshot_receiver.go` |
| After a recovery, a client that loses `monitor` may keep its routes with a lineage for good. | `security/routes.go` |
| A copy of a sole node's directory that starts on the same machine advances their witness, so the original may refuse to start. | `raftlog/` |
| The error of a sole node on a restored backup names `accept-data-loss`, but not the `recover` that must follow. | `store/` |
| An automatic split may keep a purged row's key as a shard's bound. | `store/` |

## Remainders without a test

| Remainder | Where |
|---|---|
| A follower that is slower than the load [receives snapshots for ever](bug-snapshot-needs-disk-space.md). | `store/snapshot_sender.go` |
| With fewer than three founders, one wrong clock [delays erasure](bug-erasure-late-after-outage.md). | `liveness/median_clock.go` |
| Seals and the stored results of writes [have no bound in memory](bug-known-tombstone-memory.md). | `store/state_memory.go` |
| Two recoveries [get the same epoch](bug-epoch-wrong-clock.md) by chance, or a child of a [conflicting one](bug-recovery-conflict-unresolved.md) serves old routes. | `store/given_up.go` |
| A receipt of 0.1.0 whose shard was over 10 minutes ahead [expires under a hold](bug-held-name-expired.md). | `purge/expiry_cutoff.go` |
| `GetPurge` names the holds that delay a purge [from an unconfirmed copy](bug-stale-hold-list.md). | `purge/erasure.go` |
| `tidemark_under_replicated_shards` omits a live node that lacks its replica. | `server/collector.go` |
| Python credentials that `load_credentials` did not make [accept any common name](bug-server-name-unchecked.md). | `/clients/python/src/tidemark/_endpoint.py` |
| A panic [loses the queued log records](bug-blocked-standard-error.md). | `cli/log_writer.go` |
| Eight chaos scenarios beside `many-clients` [missed a limit on time](../docs/testing.md#results), and have not been measured since the fixes. | `chaos/` |

## Not covered

| Gap | Where |
|---|---|
| The auditor and the random simulation send no fences. | `/audit/`, `simulation/` |
| No test pauses the home leader of a purge with a seal between `Prepare` and `Decide`. | `simulation/atomic_seal_test.go` |
| The exhaustive check has [no epochs, lineages or removal of a voter](bug-rejoin-check-bounds.md). | `replica/rejoin/exhaustive_test.go` |
| The chaos scenarios with corrupt files have run only in their short forms since the fixes for volumes. | `chaos/` |
| No recovery ran with wrong clocks. | `/audit/` |
| A sole node's upgrade from 0.1.0, and Python and Node.js tenants after a recovery | `cli/`, `/clients/` |
| Torn sectors on real devices, XFS, and a real snapshot of a virtual machine | `raftlog/` |
| The systemd unit and the Kubernetes manifest, under systemd and Kubernetes | `/packaging/` |
| The arguments that a bug is [unfixable](README.md#bugs) have had no second reader. | `/journal/` |
