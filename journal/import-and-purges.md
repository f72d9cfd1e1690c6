# Ordering an import against purges

`import` compared a row's timestamp with the target's cutoffs. That restored purged rows when the file came from another cluster or
had no timestamps, and dropped new rows after a retention purge, all with exit code 0.

| Option for a file that the cluster did not export | Result |
|---|---|
| Compare the timestamps, with a margin for skew | A larger skew restores a purged row, so the answer depends on clocks. |
| Leave out every row in a purged span | One retention purge silently drops a whole migration. |
| Stop at the first such row that does not exist, and name the flags that decide it | Chosen. Another cluster's clock can exclude a row, but never admit one. |

Listing receipts four times a second also missed a purge that committed while rows were in flight. Checking afterwards and deleting
would leave the rows if the command died. So the shard evaluates `if_not_purged` with the write. That precondition must ignore tombstones
at or below the GC threshold: replicas drop those at different times, and would otherwise disagree.
