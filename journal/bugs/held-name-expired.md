# A hold loses the receipt and name of a purge whose shard was ahead of the directory

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** The directory's leader had a lower `--max-clock-offset`. Purges that committed just above a hold's timestamp lost their
receipts after the retention, and their reruns removed newer rows.

**Cause:** Expiry removes rows by the time at which the directory wrote them, with the watermark as the cutoff. A receipt's rows can be older
than its commit.

**Fix:** Such receipts already have early rows. Expiry reads those above the watermark, and lowers its cutoff below their receipts. The removal
of single receipts then takes the erased ones that this spares. Writing the rows above the commit timestamp was rejected: the directory refuses
a timestamp that is far ahead, so publication would stall. Receipts of 0.1.0 have no early rows, so expiry also reads
those, up to `purge-unchecked-through`, and the receipts of the 10 minutes above the watermark for their claims. A first version read only the latter, and missed a shard that was further ahead.

**Test:** `TestHoldKeepsAReceiptThatIsAheadOfTheDirectory` and `TestHoldKeepsAReceiptOfFormatVersion1ThatIsFarAhead` in `internal/simulation`.

**Cost:** One read of the early rows and their receipts for each expired mark, and of the receipts of 0.1.0 until they have expired; not measured.
