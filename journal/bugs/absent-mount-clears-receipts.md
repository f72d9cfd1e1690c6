# During a remount, receipts say that no backup has their rows

State: fixed

**Found by:** a model tester of the operating environment.

**How it showed:** With the mount absent for 1.5 s, `purge status` omitted the repository for 8 s, while a base had the purged value.

**Cause:** A missing directory gave an empty listing, and the expiry derived the receipts' watermark from listings alone.

**Fix:** [Each call fails without the marker](unmounted-base-published.md), and the catalog's runs also bound the watermark.

**Test:** `TestReceiptNamesTheRepositoryWhileItsListingsAreEmpty` in `internal/simulation`, and `TestAbsentMountFailsEveryCallAndGetsNoFile` in
`internal/backup/objectstore`.

**Cost:** One more pass over the catalog in each expiry; not measured.
