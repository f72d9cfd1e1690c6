# The recipe for erasing one person deletes other people's messages

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** Bob posted message 1, the channel was purged with its counter, and Alice posted message 1. Erasing Bob deleted her message.

**Cause:** The author entries lay outside the channel's span, so they outlived its purge and named keys that were used again.

**Fix:** The keys of messages and index entries end with their author, so no entry can name another person's row. The author entries moved into the
channel's span. Forbidding the reuse of a sequence was rejected: nothing would enforce it.

**Test:** `TestProcedureErasesOnePerson` in `internal/cli`, which takes the keys and the commands from the manual.

**Cost:** Longer keys, one more row for each author of a channel, and one scan for each of the person's channels; not measured.
