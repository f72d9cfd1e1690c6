# One unflushed live row keeps a purge from freeing a nearly full disk

State: fixed

A model tester of replication and storage had 57 MiB under `big/` in a shard's tables, and one 5-byte value under `other/` in its write buffer. Another file left one node of five
between an eighth and a quarter of its reserve, and `big/` was purged. After 50 s, with `--history 2s` and `--erasure-deadline 20s`, that node kept all 57 MiB,
its shards refused puts, and the receipt was overdue. No answer was wrong.

**Cause.** Compactions use only the tombstones and GC threshold of a published checkpoint. A checkpoint must flush the live row, and `reservingFile.WriteAt` refuses every table write
below a quarter of the reserve. `retryCheckpoint` helps only if every buffered row is garbage, which is rare in a shard that takes writes.

**Fix.** The write buffers have a [reservation](../disk-allocator.md) in the ballast.

**Test.** `TestPurgeFreesAFullDiskWithALiveRowInTheWriteBuffer`, in which another program takes the last byte.
