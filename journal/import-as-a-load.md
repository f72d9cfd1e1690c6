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
| What is the as-of time of a predecessor's export? | Its read timestamp, but at most the end of that cluster | The read timestamp alone: a remainder that ran on can export after a purge in the successor. |
| Does `purge undo` read its rows twice? | Yes. The count proves that they are readable before the receipt changes for good. | Marking first leaves an `undone` receipt without rows. |

`--skip-purged` and `--skip-rows` stay, because they only leave rows out.

## Wrong guesses

- Both clients raised a cutoff before 2020 to 2020, because no row could be older. With origins, a retention of twelve years would have
  removed rows of eight. The bound is now 1971.
- The first lookup ignored the keys of a receipt, which were added at the same time. A named batch older than the history was then
  restored by `--allow-lost-deletes`.
