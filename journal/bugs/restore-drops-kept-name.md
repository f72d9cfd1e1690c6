# A restore freed the name of a purge that a released hold had delayed

State: fixed

**Found by:** a model that reviewed the design, and then ran it on real processes.

**How it showed:** `purge list` showed the restored receipt with its name, but the rerun took a new cutoff and removed newer rows.

**Cause:** The ledger keeps receipts that the cluster has expired, whose names may have been used again. The restore therefore dropped every name at or below the expiry bound, unless a hold still covered it.

**Fix:** A name belongs to its newest receipt. The restore writes such a name and its claim with a precondition, unless a later receipt has it. In a cluster that an earlier release
restored or recovered, the directory's leader gives each receipt its name once, at cluster version 4. Those names have no claim, so a rerun is compared with the receipt's spans and keys.

**Test:** `TestRestoredNameBelongsToItsNewestReceipt` and `TestNamesThatAnEarlierReleaseDidNotRestoreAreRepaired` in `internal/simulation`.

**Cost:** One write for each such name, 64 at a time, and one scan of the receipts in each restored or recovered cluster; not measured. An expired receipt that the ledger still has now returns with its name.
