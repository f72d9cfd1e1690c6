# `recover finish` refused a restore that had just completed

State: fixed

**Found by:** a model that ran the manual's steps for a restore from a script, before any release had them.

**How it showed:** Right after `backup restore` had succeeded on three nodes, `recover finish` exited with 3: "the restore is not complete yet".

**Cause:** The command decided by the status, which has the answering node's copy of the restore. That follows the directory within a report interval.

**Fix:** It first makes that node read the restore from the directory.

**Test:** `TestEveryNodeFinishesARestoreThatHasJustCompleted` in `internal/cli`.

**Cost:** One call; not measured.
