# `backup verify` passed although the default restore was refused for an undone purge

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** After a base, a purge and its undo, `backup verify` exited with 0 and `backup restore --drill` with 2.

**Cause:** The check for undone purges followed the planning function that both commands share.

**Fix:** It is part of that function.

**Test:** `TestVerifyFailsWhileAnUndonePurgeRefusesTheDefaultRestore` in `internal/simulation`.

**Cost:** After an undo, `verify` fails until the backups cover the purge's commit timestamp: until the next change files under a schedule, and otherwise until the next base.
