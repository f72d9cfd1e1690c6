# A refused `import --undo` kept the holds that preceded the refusal

State: fixed

**Found by:** a model tester of the fix of [separate-spans-get-no-hold](separate-spans-get-no-hold.md), which caused it. No release has it.

**How it showed:** The import held one prefix, was refused for the other, and exited with 2. The first hold made a purge overdue.

**Cause:** That error returned without ending the holds, which was right while there was only one.

**Fix:** It passes through `UndoChanges.Finish`, as every later error does.

**Test:** `TestImportThatIsRefusedAtItsSecondHoldReleasesTheFirst` in `internal/cli`, which the tester saw fail before the fix.

**Cost:** None.
