# A `purge undo` that the history refused left a hold

State: fixed

**Found by:** a model tester of the fix of [interrupted-copy-releases-hold](interrupted-copy-releases-hold.md), which caused it. No release has it.

**How it showed:** The purge left the history at the prompt. The command exited with 2, and its hold, which kept none of that purge's rows, made a later purge overdue.

**Cause:** The undo kept its holds after every failure.

**Fix:** A refusal for the history that precedes every change releases them.

**Test:** `TestUndoWhosePurgeLeavesTheHistoryAtItsPromptLeavesNoHold` in `internal/cli`, which the tester saw fail before the fix.

**Cost:** None.
