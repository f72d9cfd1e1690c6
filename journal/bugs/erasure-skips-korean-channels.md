# The erasure of one person skipped channels with Korean or emoji names

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** With `LANG=en_US.UTF-8`, the script of 0.11.0 reported `erased`, and Bob's messages in three of six channels were readable.

**Cause:** It passed channels as text. `sort -u` drops lines that collate as equal, and that locale gives one weight to Hangul and to recent emoji.
The text also stood for another tuple, or for none, if the name had only digits, or a comma, a quote, a newline or a leading space.

**Fix:** [The script selects rows by their keys](erasure-misses-expiring-messages.md), and handles only bytes. No other result of a script in the manual or in `scripts/`
depends on the locale, except in `scripts/release`: the order of the lines of `SHA256SUMS`, and which letters a version's suffix may have.

**Test:** `TestProcedureErasesAPersonFromChannelsOfAnyName` in `internal/cli`.

**Cost:** That of the other fix.
