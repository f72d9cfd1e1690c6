# Less than `--keep` minus `--every` is restorable

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** With `--every 30s --keep 60s`, at times only the last 25 s were restorable.

**Cause:** The change file that continues a base has a timestamp up to 40 s before it, and expires first. The next base also began some seconds after
`--every`.

**Fix:** A base is due earlier: by that margin, by 10 s for its plan, and by a twentieth of `--every` for its wait behind other spans and for the
files of a catch-up. It is never due before a quarter of `--every`, so an `--every` below about 70 s can still fall short by seconds. Keeping the
change file longer was rejected, because it has purged rows.

**Test:** `TestKeepMinusEveryIsRestorable` in `internal/simulation`.

**Cost:** With the defaults, a base every 6.65 days instead of 7.
