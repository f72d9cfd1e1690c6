# Compressing real text

## Problem

The workload's values repeat each random chunk once, so every codec halves them. English text shrank by 15% in young tables, and the capacity plan was too low by a fifth.
`workload run --text-file` and `BenchmarkAgedShard -text-file` now take values from a file. The text here is Newton's *Opticks*, from Go's test data. Chat was not at hand, and may compress less.

## Options

Blocks of 8 KiB, in the CPU's cache; the best of seven passes. Each cell has bytes per row, and µs per block to encode and to decode.

| Codec | Messages of text; 242 raw | Workload's messages; 243 | Index rows; 65 |
|---|---|---|---|
| MinLZ, super fast: young tables before | 207; 7; 2.7 | 133; 4; 1.2 | 36; 7; 2.2 |
| **MinLZ, fastest:** old tables before, and all tables now | 155; 19; 8.3 | 122; 6; 1.5 | 35; 8; 2.2 |
| MinLZ, balanced | 146; 30; 9.4 | 123; 11; 1.4 | 35; 14; 2.3 |
| MinLZ, fastest, and then Huffman coding | 130; 39; 18 | 122; 26; 1.5 | 34; 29; 11 |
| **Zstandard, fastest:** text in windows | 119; 56; 16 | 122; 39; 2.1 | 32; 44; 3.9 |
| Zstandard, default | 113; 74; 17 | 120; 48; 2.7 | 32; 58; 3.9 |

No dictionary is trained, because it would keep erased text.

Zstandard gains nothing on two of the three, at six times the time, so a block must qualify. Trying it on every eighth block would double the cost of those, and backing off after a loss misses
the text after each stretch of index rows. `isText` instead samples 512 bytes of values, and counts how often two are equal.

One level of MinLZ also lets an erasure copy young blocks, which it used to compress again. It now encodes a whole block again only if that is text.

## Result

`BenchmarkAgedShard` with 33 hours of retention, for a node of followers. The runs were simultaneous, on a busy machine.

| | Tables, GB | Written, GB a day | Background cores |
|---|---|---|---|
| Text: before | 257 | 590 | 0.060 |
| One level of MinLZ | 256 | 542 | 0.062 |
| And Zstandard | **221** | **513** | 0.079 |
| The workload's values: before | 212 | 467 | 0.042 |
| Both changes | 212 | 454 | 0.042 |

So with text, Zstandard saves 14% of the disk and 5% of the table writes for about 5% more of a node's CPU time. A cold page decodes for 15 µs longer.
It stays because the disk decides the number of machines at any retention above two days, where a node uses a tenth of its cores.

## Interactions

Encoding 6 is the release's one new storage format. It follows the gate `ZstdBlocks`.

| With | Test, or why there is none |
|---|---|
| Mixed releases, rollbacks | `TestOnlyOldTextGetsEntropyCoding`; `TestGoldenDirectoryWithZstdOpens` |
| Moves, merges of shards | `TestMergesAndSnapshotsCopyEntropyCodedBlocks`. A file snapshot decodes no block. |
| Corrupt and large blocks | `FuzzZstdBlock`, `TestTextBlocksUpToTheLimitUseZstd` |
| Erasure, purges | `TestErasureRevisesATableOfEntropyCodedBlocks`. A block refers to nothing outside it. **A search of the files for a purged value's bytes proves less:** MinLZ keeps its literals, and Zstandard does not. Only tables that span 30 minutes use it, so the checks that search bytes meet none, except after a step of the clocks. |
| Splits, cross-shard writes, holds, seals, loads, feeds, backups, recovery, old and full disks, roles | None: they read entries through a cursor. |
