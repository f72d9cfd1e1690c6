# An undo returned the messages of an erased person

State: partly fixed

- Group: Erasure and access
- Trigger: A person is erased by the manual's script, and then `import --undo` or a restore undoes a purge that had left `--history` before that
- Effect: His rows in that span return
- Workaround: After such an undo, repeat the script under a new batch name

**Found by:** a model tester of the clients and the manual.

**How it showed:** A channel was purged by mistake, the manual's script erased Bob and reported success, and `purge undo` returned his two messages. No later
run of the script found them.

**Cause:** The script listed his keys from the latest author entries, which the channel's purge hid.

**Fix:** It lists them from every version in the history, which is all that `purge undo` can return.

An undo from an export or a backup, of a purge that had left the history before the erasure, still returns his rows: nothing in the cluster then has their keys.
Author entries outside the channel would have them, but would keep the hashed terms of every purged message, which is why [they were
moved](offboarding-leaves-author-entries.md). That was not built. The script now [finds rows by their own keys](erasure-misses-expiring-messages.md), so a second run
removes the returned rows without new channel entries.

**Test:** `TestProcedureErasesAPersonFromAPurgeThatIsUndone` in `internal/cli`. Its case of `import --undo` is expected to fail until that second run.

**Cost:** The script runs exports instead of scans. With TLS it needs `hold` and `read-held`, as a model tester showed.
