# Backups that honour purges

## Problem

The only backup was an export. Importing it into a new cluster brought back 189,000 purged rows with exit code 0, because the receipts had
died with the old cluster. A restore has only the repository, so the repository must learn of every purge.

A first version, never released, wrote daily copies of the whole cluster. Extrapolated to 9 TB, it stored 180 TB, lost up to a day, and restored in two hours:
its dispatcher took 5 to 8 ms for each of 536,000 files, and one node copied all receipts at 80,000 per second. One unavailable shard stopped its whole ledger.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What to copy | Versions, read at a timestamp from any replica | Table files: they hold purged rows, and rows of other shards |
| Fencing | The ledger is a log of exclusively created files | A lease: it needs clocks. A writer file beside the log: a check and a write are two steps |
| Who writes the ledger | The directory's leader, after a survey of the shards | Each shard: 9,000 streams of small objects, and no order between a seal and its receipt |
| The catalog | Runs of consecutive files: 256 MB of a base, or a span's changes under one leader | An entry per file: 2.7 million for five bases, and 78 million pieces of changes a day |
| Publication | A segment publishes a base. A change file publishes itself, so it needs no directory. | |
| What receipts know | One watermark per key, in a setting: the lowest of the oldest file and the nodes' erasure | A list of files per receipt; reading the repository, with which `purge status` would fail |
| Ingestion | A `Restore` command in each shard's log, which stores rows as a load does | The load itself: it cannot keep the commit timestamps of held history, or keep a shard closed, and it reads each key twice. `--live` does use it. |
| Later purges | All nodes first copy the receipts. Each part then finds its own in their span index. | A plan with all tombstones on the leader: 130 million receipts do not fit |
| Damage | It stops the restore, and the shards stay closed | Reading every file first, as the first version did: that pass ran at 120 MB/s per node beside a copy at 45 |
| Shard bounds | The first restored key of some runs | The runs' own bounds, which may be purged keys |
| Control flow | Coroutines of the event loop | Callbacks: a round has about ten dependent steps. Goroutines: not deterministic |

A round reads the new receipts, and then surveys the shards once. That survey has the seals which preceded those purges, and proves for the *next* round that all
receipts up to its timestamp are published. A receipt waits only if it overlaps a shard that has not answered.

## What was wrong at first

- Exclusive creation alone does not fence. Once a checkpoint has removed a segment, a paused writer can create it again. An append also checks the newest checkpoint.
- A deposed leader must not remove a base that its successor has yet to publish. A pass therefore lists, appends, and only then removes. Whoever loses that append discards its unpublished bases.
- A new cluster is not at timestamp zero. Its GC thresholds and watermarks are already past a restored hold, and the restore lowers both.
- "Empty" cannot depend on tables, which differ between replicas. A shard is unused if it has never had a delete, and has no first row.
- A cached page of the empty cluster hid restored held rows, whose timestamps are below the page's.
- A restored cluster accepted the retry of a purged put from a client whose clock was ahead. The ledger now bounds the timestamps of request IDs.
- Without change files, all spans need one timestamp. With a history of 100 ms, 5 of 40 seeds restarted their base forever, and filled the repository.
  The second attempt now takes an expiring hold.
- The ledger can outlive a receipt whose name a later purge has taken, so a restore omits the names that may have expired.
- Only checkpoints recorded change files, so a repository that lacked the newest ones restored an earlier time without an error. Each segment now counts them.

A scheduled base took no hold. On slow simulated machines with a history of 100 ms, 4 of 700 seeds never finished one; [such a base now continues at later timestamps](bugs/known-scheduled-base-never-finishes.md).

## Speed

One run of `benchmarks/backup TIDEMARK DIRECTORY 15 5000` had five nodes and 1,021 MB of rows. The nodes and the repository were in memory, on one shared machine
with a load average of 15. An earlier run, with 473 MB and a load average of 79, reached 113 and 21 MB/s per node. Neither used S3.

| | Time | MB/s per node | MB per CPU second |
|---|---|---|---|
| Base, without a rate limit | 0.7 s | 311 | 202 |
| Restore | 4.4 s | 47 | 39 |

Three runs of 0.9.0 had 290 MB and only four cores for all nodes, at a load average of 40. Bases reached 95, 49 and 74 MB/s per node (152 to 177 MB per CPU second),
and restores 15, 16 and 14 (34). At those costs the targets, 200 and 25, need about 1.3 and 0.7 cores per node.

## Tried in the first version

| Change | Result |
|---|---|
| Eight files per node instead of four | No gain: restores took 3.9, 4.4 and 4.7 s against 5.4, 3.6 and 4.9 s |
| A burst of one file in the rate limit | 22% faster, but the read p99 doubled in three of four runs |
