# Receipts of point deletes

## Problem

One user's messages are scattered, so an application erases them by key. Such a batch had no name and no receipt. With a range delete added, it got a receipt that
[ignored the keys](bugs/receipt-omits-point-deletes.md).

## Options

None but the last was built.

| Option | Assessment |
|---|---|
| Add each key to the receipt's spans | A point delete ignores the cutoff, so a load would keep a row between the cutoff and the commit. |
| Store each key as a tombstone | A batch could add tens of thousands to the tombstone budget, and slow the scans of their shards. |
| Store only the span that contains the keys | Every hold in between would delay the receipt, and loads could not tell which rows were deleted. |
| List the keys, and store ordinary point deletes | Chosen. Storage and reads do not change. |

## Details

- The keys are limited to 1 MiB, because the directory keeps them for the receipt's retention. A truncated list would be a wrong answer, so a larger purge is refused.
- The node sets `lists_keys` in the logged write. Without that flag, a replica that replays an older entry would build another receipt than one that has it in a checkpoint.
- A batch without range deletes claims its name like any other. Its claim has no cutoff, so the run that commits deletes whatever the keys then hold.
- A user who may see a receipt's spans still gets it, without the keys that it may not access.

Several readers assumed that a receipt has a span. One of them crashed the node when a tenant listed such a receipt, which the first test with roles found.
