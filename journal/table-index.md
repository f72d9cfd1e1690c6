# An index that fits in memory

## Problem

Index blocks took 34 MiB per GiB of tables, 12 of it filters that scans never use. That is 7 GiB on a node of 225 GB, whose block cache
has 2.2 GiB. Data blocks also evicted them, so a cold page spent 2.5 disk requests on the index, and a get one.

## Options

The first two are computed, for 225,000 blocks per GiB.

| Index in memory | Bytes per block | GiB per node |
|---|---|---|
| The same records, without filters | 66 | 3.1 |
| Arrays of suffixes, timestamps, offsets and pointers | 32 to 40 | 1.5 to 1.9 |
| **Packed as in the file, and unpacked into the block cache on use** | 15 | 0.67 |

Arrays would have changed every cursor that compares index keys. Packing changed none: to them it is another compression.
Its price is the unpacking, 14% of the CPU time of uniformly random pages. The packed index is cached in chunks of [8 KiB](time-windows.md#large-nodes), so that one
request loads the index of 2.5 MB, and a node with too little memory degrades gradually. Data blocks never evict a chunk.

## Filters

All filters would take 2.4 GiB. They are now blocks of 16,000 keys, and one is loaded only after a get has searched its table in vain.
Followers then load none, nor does the oldest table while gets find their keys. Gets of absent keys need all filters of the leaders: 0.5 GiB.

Filters first shared the index's protection from eviction. That was wrong: the rare gets of the workload's checker made each node of
the `aged` point keep 3.4 MB of them in a cache of 19 MB. They now compete with data blocks, which did not change the requests per get.

## Result

`BenchmarkFullShard`, with 10 MiB of cache for 1 GiB and before the [run limit](cold-reads.md#a-limit-on-runs). One seed.

| | Index, MiB per GiB | Requests per page | Requests per get | CPU per page from the page cache, µs |
|---|---|---|---|---|
| Before | 34 | 9.1 | 2.31 | 129 |
| After | 3.3 | 6.6 | 1.27 | 133 |
