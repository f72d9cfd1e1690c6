# An erased person's words stay in the receipt, and return with a restore

State: fixed

**Found by:** a model tester of the manual.

**How it showed:** The receipt of the erasure listed each index key with its term. A restore of a time before an edit returned the entries of the
removed terms.

**Cause:** The model put terms in keys, which receipts keep. An edit dropped the old keys from the author entry, so the erasure did not name them.

**Fix:** Index keys have a keyed hash of the term. The author entry keeps every key that the message has had, also after the message is deleted.
Dropping the keys from receipts is unsafe: loads and restores need them. The application computes the hash, so the test covers only the recipe's use
of the listed keys.

**Test:** `TestProcedureErasesOnePerson` in `internal/cli`.

**Cost:** An index cannot be searched by a term's prefix.
