# Retention policies

## Problem

A chat back end written from the manual needed its own retention job, and no alert noticed when that job stopped. The policies must scale to
60,000 tenants and a million channels, down to messages that disappear after a minute.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where policies live | In each shard that they overlap, as shared checkpoint segments | The directory: every node would hold a million, and a shard could not check a delete when it applies it. |
| Their layout | One record for each, with its own bounds, sorted by start and the outer one first | The seals' disjoint spans with name lists: a tenant's policy would be copied into each of its channels, and changing it would rewrite them all. |
| Changes | A `SealChange`, which already has two phases, a fence and at-most-once IDs | A second protocol for the same guarantees |
| The fence | Stale only after a change of the same span or of an enclosing one | One version for each shard, which serializes the changes of unrelated channels |
| A delete's check | The policy ID must still govern its whole span, with no change prepared there | The same version: each change would fail all deletes in flight. |
| Finding due rows | A scan of only the tables and buffers that are old enough. It stops at a region's first due row, and skips to the next stored key. | Remembering each region's oldest row: a load lowers that, and a new leader lacks it. |
| Scheduling | 14 classes, with periods of 5 s times a power of two. Cutoffs are multiples of the period, with a phase for each shard. | Cutoffs of "now": each change of leader would log another tombstone for every busy region. |
| One write | For each region | One for each policy: a tenant with 1,000 exempt channels would log 1,001 tombstones for one due row. |

The rejected options were reasoned about, not built.

## Measurements

`go test ./benchmarks -bench Retention -policies 1000000`: five nodes and ten shards in memory, on 22 busy shared cores, one run.

| | No policy | A million |
|---|---|---|
| Server CPU for each put, 256 callers | 29.7 µs | 23.4 µs |
| One `SetRetention` of the Go client, median | 4.1 ms | 4.7 ms |

A put reads no policy, so the first difference is noise. Storing the million over gRPC took 117 s, and listing them 5.8 s.

## What went wrong

The first search copied an `lsm.View` and filtered its tables. The view embeds a pointer to the shared version, so that removed the tables from
every reader. The checker reported lost rows at seed 7.

A recovery can lose an exemption in some shards. The policy around it then removed those rows before an operator could repeat the change, and a merge
dropped the exemption from the next shard too. Policies now wait for `recover finish`, and shards that disagree about a policy do not merge.

## Open

- [An outage of all machines](bugs/outage-delays-retention.md) does not count towards a row's age.
- A recovery can leave a change applied in only some shards. Repeating the change repairs that.
- A receipt whose erasure a hold has delayed is never replaced, and expires like any other.
