# Contradictions in the manual

A model listed 25 pairs of statements that disagreed at commit `128b67c`. The system was to keep the stronger one of each. A sentence changed only if it was a
slip, or if a bug's entry shows that it cannot be kept. The states are model-labelled, by reading the code and those entries.

| Topic | The two statements | State |
|---|---|---|
| Overlapping tombstones | Reads are under 10 times slower; some are up to 3,000 times slower | **Open:** [first scans and varying timestamps](bugs/overlap-read-latency.md). The promise stands. [A small cache](bugs/scan-cache-thrashing.md) and [`written_after`](bugs/written-after-latency.md) are fixed. |
| Clocks | No answer depends on one; the order across shards, request IDs and the history do | [Scan order](bugs/known-scan-order.md) is fixed. **Open:** [history](bugs/clock-step-shortens-history.md). The promise stands. [Two wrong clocks](bugs/minority-clocks.md), [request IDs](bugs/request-threshold-ahead.md) and [receipts](bugs/unpublished-receipt-denied.md) are fixed. |
| Retried batches | One applies once; an ID with another home shard is a new write | **Open:** [a reused ID](bugs/reused-request-id.md). [A pending sequence](bugs/pending-sequence-reuse.md) is fixed. A call without an ID, or from another user, is no retry. |
| Erasure deadline | 24 hours without condition; holds, silent nodes and restored disks delay it | **Open:** [outages](bugs/erasure-late-after-outage.md), [unrelated shards](bugs/unrelated-failure-delays-erasure.md), [restored disks](bugs/unreported-restored-disk.md). A hold delays it by design, and [free blocks](../docs/purges.md#erasure) are not covered. |
| Start of a cutoff | Fixed as the command starts; fixed once connected, or with a seal at the commit | Resolved by [counting from the start](bugs/cli-dial-cutoff.md). Slip corrected: the pages name the exception for `--seal`. The command's help does not. |
| Rerun of a named purge | It keeps the first cutoff; that of an interrupted run can be lower, or new with a seal | Slip corrected: without a seal, it never uses a later one. [Refused runs](bugs/refused-name-claim.md) are fixed. |
| "Not applied" | Exit codes 2 and 3 mean that; holds, seals, roles and imports could have changed | Resolved by exit code 4, for [holds and roles](bugs/hold-release-reported-unapplied.md) and [seals](bugs/denied-seal-applied.md). Slip corrected: an import is many writes. [Seals over several shards](bugs/known-partial-seal.md) are atomic. |
| Scope of an error | Every attempt; only this attempt, with two readings of `REQUEST_EXPIRED` | Slip corrected: the first describes the clients, the second gRPC. The outcome of an expired ID is unknown. |
| Unknown outcomes in Python | A read settles one; the write may apply later | Slip corrected: a read does not settle it. |
| Python's errors | All derive from `TidemarkError`; `wait_for_erasure` raises `TimeoutError` | Slip corrected: the page omitted that error, which the docstring and a test specify. [Other foreign errors](bugs/python-foreign-errors.md) are fixed. |
| Commands that lose data | Only two, which ask first; also `--recovery-timeout` and `import` | Resolved by [removing the flag](bugs/known-recover-old-disk.md). **Open:** [`import`](bugs/import-restores-deleted-rows.md), which cannot know of deletions that left no trace. The runbook names it. |
| Crashes and reboots | They only cost time; one dead node and two reboots stop a shard | **Open:** [no fix is possible](bugs/known-two-reboots.md). The fault model names the wait. |
| Space of deleted rows | Free within a minute; only if half of a table is garbage | Slip corrected in the changelog. **Open:** [large rows that are deleted by key](bugs/point-delete-reclamation.md). |
| `--join` | Any running members; a short list stops the node | Resolved by [`tidemark init`](bugs/join-guard-bypassed.md). |
| Restarts without the directory | They continue; the node serves only `admin` | Slip corrected: the second holds with TLS, because the roles on a disk may be old. |
| Container crashes | The node votes at once; every replica starts without a vote | Slip corrected: it trusts its disk, and votes once a quorum does or a leader admits it. |
| Zones | With three, none holds a majority; they must be of equal size | Slip corrected: zones of 3, 1 and 1 nodes cannot keep the rule. [Restarting zones](bugs/zone-majority-placement.md) are fixed. |
| Degraded nodes | Their replicas move if there are other nodes; only if their zone has a healthy one | Slip corrected in the runbook. |
| Permission for holds | `hold`; `read` suffices for an export | Slip corrected in the table of permissions. |
| Repeating a hold's creation | It changes nothing; it renews the hold | Neither page changed: the first describes a legal hold, the second an export's. The comment in `purges.proto` does not say so. |
| Duration of an export's hold | Up to 7 days; 6.5 hours for a reader | Slip corrected: the flag's description names the reader's limit. |
| Rerun of an import | It is safe; it restores rows that a point delete removed | [Deletes within the history](bugs/import-restores-point-deleted.md) are fixed. **Open:** [those that left no trace](bugs/import-restores-deleted-rows.md). |
| Partitions | They only cost time; calls stall while some links stay cut | Resolved for [one link](bugs/known-cut-link.md) and [healed links](bugs/stale-relay-bypass.md), and the simulation excuses no stall. Resolved for [all links to another shard](bugs/known-partial-partition.md) too. |
| `GetTimestamp` and a failed leader | It does not wait; it may wait for an election | Slip corrected: it works without that leader, within its limit. |
| `--memory` | Tombstones and results count against it; nothing is refused above it | **Open:** [stored results](bugs/known-tombstone-memory.md), [large batches](bugs/known-batch-memory.md), [forwarded reads](bugs/forwarded-read-memory.md). |
