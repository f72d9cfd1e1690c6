# Import as a client of the servers' load

## Problem

[The first import](import-and-purges.md) wrote each row as a put with a new timestamp, and rolled its writes back when a purge overlapped.
Ten known losses and wrong answers came from that rollback. Retention of 30 days removed none of a migrated tenant's 9,590 overdue rows,
and `--restore-purged` undid every purge, not one. Each run listed all receipts of its span: two rows took 27 s after 98,000 purges.

The servers now decide every row, and the command only reads, sorts and sends.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Which receipts does a chunk need? | A skip-scan of the existing span rows, under the prefixes of the chunk's keys. It returns one cutoff per key. A period with at most 128 receipt rows is read directly. | A search by the chunk's span: two distant keys span every receipt. A new index: the receipts of earlier formats would lack it. |
| Which of a file's rows wins a tie? | The first. Two batches of a file run at once unless their key hashes intersect. | Independent chunks make the winner depend on timing. A barrier after each batch leaves the cluster idle. |
| What is a chunk? | Up to 2,048 rows or 512 KiB for one leader node, of any of its shards. | One request per shard: a batch of an unsorted file has about four rows for each of 9,000 shards. |
| When does the temporary job begin? | After 500 ms, in the background. No outcome depends on it. | Before the first row: a two-row import would then change the policy of every shard twice. |
| What is `now`? | A default cutoff, so it is ordered against writes without a clock. A user who may not fix one for all of its routes gets the cluster's time. | This machine's clock |
| What is the as-of time of a predecessor's export? | Its read timestamp. One after the end of that cluster [needs `--exported-at`](bugs/predecessor-export-loses-rows.md). | The read timestamp alone: a remainder that ran on can export after a purge in the successor. |
| Does `purge undo` read its rows twice? | Yes. The count proves that they are readable before the receipt changes for good. | Marking first leaves an `undone` receipt without rows. |
| How does one sorted file reach many shards? | A parallel first pass proves that it is valid and strictly ascending, and eight parts are then loaded at once. Alone, that raised 230,000 rows/s (one run) to 390,000. | Sampling a few keys: a correction that is appended to a sorted file would race with its first row. |

`--skip-purged` and `--skip-rows` stay, because they only leave rows out.

## Measurements

Five nodes and the command shared 11 cores of a busy machine, with data on a tmpfs and ten shards. Rows have 220 bytes. The ranges cover three
alternating runs of `tidemark import FILE`.

| File | Rows/s, `0e3393e` | Rows/s, now | Rows per server CPU second, `0e3393e` | Now |
|---|---|---|---|---|
| 10,000 sorted rows | 25,000 to 32,000 | 39,000 to 57,000 | 33,000 to 37,000 | 67,000 to 91,000 |
| 10,000 unsorted | 21,000 to 41,000 | 42,000 to 58,000 | 21,000 to 34,000 | 67,000 to 91,000 |
| 1.5 million sorted | 78,000 to 109,000 | 390,000 to 405,000 | 31,000 to 35,000 | 88,000 to 99,000 |
| 1.5 million unsorted | 88,000 to 113,000 | 291,000 to 342,000 | 25,000 to 28,000 | 58,000 to 63,000 |

The command's peak memory rose from 54 MiB to 161 MiB for the unsorted file, and to 361 MiB for the sorted one.

After 98,000 purges, two rows took 18 to 26 s before, and take 25 to 29 ms. With those purges outside the history, so that only receipts
know them, they take 35 to 39 ms.

## Wrong guesses

- Both clients raised a cutoff before 2020 to 2020, because no row could be older. With origins, a retention of twelve years would have
  removed rows of eight. The bound is now 1971.
- The first lookup ignored the keys of a receipt, which were added at the same time. A named batch older than the history was then
  restored by `--allow-lost-deletes`.
- Ending a job that did not exist yet fenced nothing, so a creation in flight could outlive its import. Jobs now share the barrier of holds.
- Repeating `import-job create` was the renewal. After the expiry it began a job with a later as-of time, whose load restored a deleted row.
  `import-job renew` fails instead. Refusing the `create` too would need a record of each expired job, which is not built.
- An upgrade step told users to replace the clients that raise a cutoff to 2020. On real processes, the old command's ten years of retention removed
  a loaded row of eight. Nodes now refuse that exact cutoff without `is_cutoff_exact`. Refusing it always would break a caller who means that day.
- Without an as-of time, a repeated key kept its highest origin within a batch, but its first row across batches. The first row now always wins.
- An undo of a sealed purge made the receipt `undone` and loaded nothing. Refusing for any seal would let one erased user block a tenant's undo,
  so it refuses only if every row is sealed.
