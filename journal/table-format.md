# A table format instead of Pebble's sstable

## Problem

The budget for one write call and its read is 80 µs over all five replicas. The first engine, on `pebble/v2/sstable`, took
59 µs of that alone in `BenchmarkMessaging`. In its profile the sstable writer was 15% of the time, of which compression was
under a third, and opening and positioning the iterators was more than a third of each scan.

## Measurements

`BenchmarkMessaging -simulated 90s`, on an idle 32-core virtual machine. Medians of six runs, with the range of the total.

| | Flush, ns/row | Compaction, ns/row | Scan, µs | Bytes/row | Total, µs/write |
|---|---|---|---|---|---|
| sstable: columnar 16 KiB blocks, MinLZ, Bloom filter | 1,120 | 1,470 | 22.2 | 90 | 59 (48–72) |
| This format, with a newer MinLZ at the same level | 560 | 590 | 18.5 | 81 | 41 (31–47) |

`BenchmarkTable` in `experiments/pebble-comparison` keeps the sstable code, and compares the formats alone, on one table of
four million 200-byte rows. Medians of three runs on a busy machine:

| | Write, ns/row | Bulk read, ns/row | Get, µs | Newest 50, µs | Bytes/row |
|---|---|---|---|---|---|
| sstable | 920 | 128 | 6.7 | 14.6 | 127 |
| This format | 490 | 80 | 4.1 | 7.0 | 118 |

## Why it is faster

- Write buffers, blocks and snapshots hold the same record, so a flush copies bytes and encodes nothing.
- Keys are whole in a decoded block. A reverse scan copies no key, and rows stay valid while the merge looks ahead.
- A cached block hangs in a slot of its parent. A hit is one atomic load, with no hash table, lock or reference count.
- The index holds each subtree's highest timestamp, so a scan skips 5,000,000 purged rows in a few block reads.

I expected to need prefix compression. I did not: LZ removes the repeated key bytes, and the files are 10% smaller than the
columnar ones. A cached block is larger by its whole keys.

## Compression

Encoding and decoding 16 MiB of message and index records (156 bytes on average) in 8,000-byte blocks; best of five.

| | Encode, ns/row | Decode, ns/row | Bytes/row |
|---|---|---|---|
| MinLZ fastest | 124 | 38 | 79 |
| S2 | 104 | 29 | 82 |
| MinLZ superfast | 65 | 20 | 89 |

A byte written through the page cache costs 0.65 ns, so no compression would be about as cheap in CPU time as superfast, and
nearly double the disk. Tables are written with superfast, and with fastest once their entries span 30 minutes, since
those live long. That took flush from 490 to 400 ns and compaction from 670 to 520 ns per row, for 8% more bytes in young
tables. Blocks of 4 KiB doubled superfast's time per row; 16 KiB gained nothing.

## Not built

- **Direct I/O** writes at 0.18 instead of 0.65 ns per byte, but compaction then reads at 0.17 instead of 0.07, and each block
  of a new table is a disk read for the first scan.
- **`mmap`** instead of `pread`: 0.8 against 1.2 µs for a random 2 KiB, on the 4% of scans that miss the cache.

Copying unchanged blocks was [built later](table-writes-and-log-syncs.md#less-rewriting), and shipping the leader's tables
was [measured](table-shipping.md).
