# The shared log

## Problem

A node holds hundreds of replicas that each see tens of writes per second. One sync has to serve all of
them, and recovery has to tell a torn tail, which is harmless, from damage to acknowledged data.

## Options

| Option | Finding |
|---|---|
| `pebble/v2/record` | 7.5 µs per record in a prototype, but it reported 182 of 200 bit flips in synced 64 KiB records as a torn tail |
| `hashicorp/raft-wal`, `tidwall/wal` | One index sequence each; 3,500 and 2,300 records/s without batching by the caller |
| **Own framing** | Chosen. One write is in flight at a time, so any later batch header proves that a batch was synced, and no synced offset has to be stored. |

`TestEveryFlippedByteLeavesAnUnverifiedPrefix` flips each byte of a log. Every flip before the last batch is
reported as corruption; one in the last batch is caught by the witness.

## Details that came from thinking through crashes

- A segment gets its name after its first sync. Otherwise a bad header could be a torn creation or
  corruption, and without the header's salt no later batch can be found to tell which.
- Each start has a new lineage. With one lineage, a copy holding an unacknowledged batch 11 would pass for
  the log that later acknowledged another batch 11.
- A segment whose entries were overwritten is retired only after the overwriting record is durable.

## Growing files

Segments are recycled only once the log has reached its size limit, so a new or restarted node syncs growing
files for its first gigabyte. Each such sync commits the ext4 journal. Preallocating whole segments would
cost 64 MiB on each of 1,000 idle nodes. Instead a small batch that grows the file is followed by up to
512 KiB of zeros.

`go test ./internal/raftlog -bench Sync`, 400-byte entries, ext4 on a shared AMD EPYC guest, three alternating
runs each:

| Entries per batch | Growing: latency, CPU (µs) | Extended with zeros: latency, CPU (µs) |
|---|---|---|
| 1 | 638 to 739, 200 to 258 | 402 to 470, 114 to 142 |
| 16 | 1,356 to 1,798, 390 to 434 | 418 to 504, 134 to 180 |
| 128 | 1,581 to 1,815, 521 to 640 | 705 to 923, 271 to 400 |
| 1,024 (not extended) | 2,645 to 3,227, 1,313 to 1,501 | 2,156 to 2,870, 1,318 to 1,572 |

The cost is that those bytes are written twice. The effect on the whole cluster was not measured by itself.

## What the first version missed

- **A shard without a quorum pinned the oldest segment** with its uncommitted tail, while other shards kept
  writing. The store now appends that tail again. Rewrites are limited to half of the log's writes.
- **A retry logs its value again**, under a later timestamp than the purge that covers it. The log's lowest
  timestamp then overstated what was erased. The watermark now lags it by the lifetime of a request, or by
  the history if that is shorter.

## Direct I/O

One `pwrite` with `O_DIRECT|O_DSYNC` against `pwrite` and `fdatasync`, overwriting a file, in a C program (two runs):

| Batch | Buffered: CPU, latency (µs) | Direct: CPU, latency (µs) |
|---|---|---|
| 4 KiB | 83 to 90, 220 | 61 to 72, 190 to 209 |
| 32 KiB | 81 to 111, 229 to 264 | 65 to 78, 214 to 235 |
| 128 KiB | 118 to 127, 312 to 326 | 80 to 89, 270 to 302 |

Log syncs are 6.5% of the CPU, so this would save 1.5%. Not built: a follower's catch-up reads the log on the event
loop, and would then wait for the disk.

## Large batches

A returning node's batches exceed 4 MiB. Each grew by a quarter at a time on untouched memory and was then dropped,
which was a quarter of that node's CPU. Buffers now double, and a large one is kept for a second.
