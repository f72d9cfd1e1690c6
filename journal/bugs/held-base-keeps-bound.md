# The nodes keep the bounds of a held span for as long as its backup

State: open

- Group: Erasure and access
- Trigger: A base is taken under a hold, the hold is released, and its span is purged
- Effect: The hold's bounds stay in the nodes' files until that base expires
- Workaround: Hold a span whose bounds name no person, or wait for `--keep`.

**Found by:** a model review of the siblings of [released-hold-keeps-key](released-hold-keeps-key.md), and reproduced in the simulation.

**How it showed:** A base was taken while a hold covered a row's prefix. The hold was released, and the row purged. Two deadlines after `erased`, the nodes' files had the prefix 436 times.
With the base after the release, they had none. No value remains.

**Cause:** The directory's `Attachment.cleared` lists the span of each base with held history, so that only the purges of that span name the repository. By reading, the span stays until the base
expires, which is within `--keep` of the release. The repository has the rows themselves until then.

**Fix:** None yet. An attempt stored one timestamp for all keys, which left no key. But every purge since the hold's timestamp would then name the repository, and keep its receipt, until that base expires.
Dropping only the spans of released holds would make receipts name a repository that they had already left. Left to try: record in each receipt's rows that it has left the repository.

**Test:** `TestBaseWithHeldHistoryKeepsNoPurgedBoundOnTheNodes` in `internal/simulation`, which is expected to fail.

**Cost:** None.
