# Seals

A purge does not stop later writes, so an offboarded tenant could refill. A seal refuses puts in a span.

## Where the check is

| Option | Verdict |
|---|---|
| In the directory's GC policy, like holds | Rejected: that setting has 256 KiB, and a million seals do not fit. |
| On the leader, before logging | Rejected: the refusal would not be a recorded result, so a delayed duplicate could apply after `seal remove`. |
| In apply, for `write` and `prepare` | Chosen. `SEALED` is stored under the request ID, also when a participant refuses (`Decide.is_sealed`). A refused value is in the log until that is erased, like one of a failed precondition. |

A part that was prepared before the seal still commits, so creating a seal waits for it. A purge with a seal first did that too, and
then sent its write; it later became [one two-phase write](bugs/known-partial-seal.md).

## Delayed attempts

Sealing and unsealing are idempotent, but they do not commute. An attempt on a paused node can resume after its retry has succeeded and
a later call has made the opposite change.

- First idea: a removal affects only seals at or below a cutoff. Wrong: a delayed duplicate of the creation refreshes the seal's
  timestamp, and the acknowledged removal then leaves it.
- Chosen: each attempt fixes a fence (a default cutoff), and then checks that its request ID has no result. A shard refuses the
  command if an opposite change lies above the fence, and the attempt starts again. A purge's result is its write's. A plain change
  recorded its completion with `cancel`, until it too became [one write](bugs/known-partial-seal.md). Shards keep a timestamp for each seal. One timestamp for all removals
  [let a neighbor starve a seal](bugs/seal-fence-starvation.md), so they also keep the spans of recent removals.

## A million seals

The set is a list of immutable 32 KiB blocks that are read in place, and are the checkpoint's metadata segments. One change rewrites
one block (143 µs among a million seals), and a checkpoint writes only changed blocks. A shard without seals pays one nil check for each put.

| Seals in the shard | Writing tenants | Lookup |
|---|---|---|
| 1,000 | up to 1,000 | 86 to 154 ns |
| 1,000,000 | 1,024 | 161 ns |
| 1,000,000 | 262,144 | 1,496 ns, mostly cache misses |

These are single runs on a shared machine. Smaller blocks should shorten the last row, at the price of more segments; that was not tried.

So a million seals in one shard are not free. CPU time of `Apply` for each 200-byte put, in three alternating runs:

| Writing tenants | No seal | 1,000,000 seals |
|---|---|---|
| 1,024 | 510, 349, 358 ns | 669, 600, 693 ns |
| 262,144 | 370, 434, 570 ns | 1,910, 2,243, 2,394 ns |

## Names

A removal used to [end the seals of other callers](bugs/seal-removal-unseals-tenant.md).

| Option | Verdict |
|---|---|
| An optional owner, in a second set | Removed earlier: callers without it kept the bug, and each put made two searches. |
| Refuse creations without a name too | Rejected: a creation cannot unseal anything, so that would break offboarding programs for no gain. They get a unique name. |
| Derive the default name from the span | Rejected: two jobs on one span would end each other's seal. |
| One set of disjoint spans, each with its list of names | Chosen. A put reads only the bounds. Bit 63 of the timestamp marks the list, so old blocks need no migration. |

Unique names make a repeated creation grow the list, hence the limit of 64 for each key. Fences still compare keys and ignore names, which
only causes retries. Joining the parts of a lasting seal after a removal was dropped: parts in two blocks would keep separate timestamps,
so the result of a fence would depend on the layout of blocks.

In three alternating runs on a busy machine, a lookup among 1,000 seals took 134 to 154 ns without names and 114 to 128 ns with them.
Among a million seals with 262,144 writing tenants, it took 668 to 871 ns and 637 to 804 ns.

## Tests

`go test ./internal/simulation -run TestOffboardedTenant -offboardings 1000` passed 1,000 of 1,000 trials.

Seven mutants each fail a scripted simulation: no wait for prepared puts, no check of the result, no fence, the claim's old cutoff,
no check in `prepare`, an unclipped parent after a split, and seals left out of a snapshot. The unclipped parent survived at first,
because the test only used replicas that had been reopened.

## The cost for a put

| Seals in one shard | Time for each put, on each replica |
|---|---|
| 0 | None |
| 1,000 | 0.09 to 0.15 µs |
| 1,000,000, with 1,024 tenants writing between them | 0.16 µs |
| 1,000,000, with 262,144 tenants writing in turn | 1.5 µs |

The figures are from `go test ./internal/shard/sealset -run - -bench .`, on a shared AMD EPYC virtual machine.
