# Receipts in system shards that split

## Problem

Fifty purges a second leave 130 million receipts in 30 days, and 1,000 machines leave 2 billion. All were in the directory shard: 16 to 24 GB
that each of its moves copied, and 15 times as much at the larger size.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| A reserved prefix among the users' keys | Every byte string is a valid user key, and a purge of all keys would reach it. |
| One shard for each day | Expiry drops a shard, but one shard takes all writes, and a lookup by name or span asks 30. |
| Hash partitions that never split inside | Every write stays in one shard, and a recovery keeps each consistent. But 2 billion receipts need about 200 partitions, and each chunk of a load would ask all. |
| The directory's key space splits like the users' | Chosen. The shard ID names the key space, so routing, moves, merges and two-phase commit are the existing ones. |

## Decisions

- **The directory splits at 4 MiB,** not at its creation, so a small cluster keeps one system shard. Half of the simulation's seeds split it at once.
- **Receipt rows have 16 partitions, and names a hash prefix.** IDs ascend with time, so their last shard would have taken every write. More partitions would
  cost each listing more reads. The span index follows the purged keys, as before.
- **Old rows are not copied.** One range delete expires rows by their timestamps, which a copy would reset. Lookups fall back to the old keys, and a node
  stops reading old names once it has seen that none is left. The migration is therefore one split, which is atomic.
- **A publication is one two-phase commit,** and so is an expiry, which adds one tombstone to each shard. Ordered writes to single shards would be cheaper,
  but a name and its claim must leave together, and a change of the retention must fence a removal.
- **A page of a system scan ends with its shard.** The first page of a load's lookup spans half of the index, and would otherwise ask each of those shards for a timestamp.
- A load no longer scans a short period by time before it uses the index, because that would be 17 scans.

## Recovery

`recover` used to cut one log, which left a consistent past. It now cuts several, so a write can survive in part:

| Kept | Lost | Handling |
|---|---|---|
| Receipt | Span row or name | A load would restore rows of a purge that `purge status` shows. The rows are rewritten before the first lookup. The plan bounds the scan to the writes that may be divided. |
| Span row or name | Receipt | Ignored, as after an expiry. A rerun follows the rules for lost names. |
| Removal | The bound of the expiry | A load would trust a history with gaps. Each system shard records its highest cutoff, and the plan restores the bound. |

Deriving that bound from the retention was the first idea. It fails because the same recovery can lose the change of the retention.

## Measurements

Two clusters of five local nodes ran at the same time on a busy machine, and each took 98,000 purges. Before, the directory had 12 MiB. Now, with `--split-size 4MiB`, it kept 1.6 KiB,
and eight shards with five leaders had 14 MiB. The times are those of whole commands, in ms: the median and the longest of 30, with the purges outside the history.

| Command | One shard, before | Eight shards |
|---|---|---|
| `get`, for comparison | 26; 47 | 22; 32 |
| `import` of two rows | 35; 52 | 36; 55 |
| `purge status ID` | 30; 49 | 34; 76 |
| `purge list` of 20 | 25; 48 | 27; 66 |
| The same for one tenant | 29; 57 | 27; 86 |
| The same for all tenants, by prefix | 29; 49 | 31; 48 |

Nothing larger was run.

## Limits

- Purges whose spans share no prefix, or the same first 32 bytes, have their span rows in one key range.
- The rows that record times of erasure are in one shard, and every `purge status` still asks the directory's leader for the watermarks.
- Under a legal hold, the directory's leader removes expired receipts one by one.
- An expiry needs every system shard. A node's publication waits while one shard of its round is down.
- A system shard's bound keeps 32 bytes of a purged span's prefix, or a name, until [a merge](bugs/system-bound-outlives-receipt.md) after the receipt's expiry.
