# Asynchronous direct writes of the log

A buffered sync copies the batch into the page cache, writes it back, and blocks a thread. The Go runtime then moves that
thread's processor to another thread, and back. Now a batch is one `io_submit` with `O_DIRECT` and `RWF_DSYNC`, and its completion
reaches the loop through an eventfd.

Five nodes on one ext4 virtual disk, on a heavily loaded machine. Both variants pad their batches, and ran at the same time.
Cells are µs of server CPU per call. They omit the kernel's workers, which complete a direct write.

| Load | `pwrite` and `fdatasync` | Direct |
|---|---|---|
| `light` | 164, 151, 148 | 146, 130, 130 |
| One writer | 2,434, 2,104, 2,207 | 1,795, 1,674, 1,452 |

## A worker submits

The first design called `io_submit` on the loop. But that call can block: on the journal when it updates the file's modification time, on a
full device queue, on a frozen file system, and for the whole write if it extends the file. The loop must answer reads and heartbeats while the disk
stalls, so a task submits and ends at once. Submitting on the loop was not measured.

## Padding

A direct write covers whole blocks. Rewriting the last partial block would keep the format, but a torn write could then damage synced records,
as it could with buffered writes. So each batch is padded to 4 KiB. That costs about 250 KB/s at 125 batches per second (computed). A lone
writer of small rows uses 4 KiB of the log's budget per write, and so causes earlier checkpoints.

## Reading entries back

Entries for a returning follower used to be in the page cache, and the loop read them there. Direct writes leave nothing in it. A task now reads
them first (`Group.PrefetchEntries`), and the loop reads them again. That keeps Raft's interface synchronous. The loop still reads an evicted,
unapplied descriptor change itself.

## Wrappers

`env.DirectFile` is not a part of `env.File`. A fault-injecting wrapper that embeds a file would otherwise pass direct writes through unchanged.
As it is, a wrapper gets `WriteAt` and `Sync` until it implements the method, as that of the chaos tests does.
