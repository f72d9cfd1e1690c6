# A slow repository that worked refused every undo

State: fixed

**Found by:** a model tester of restores. The fix of [undo-marks-purge-in-repository-outage](undo-marks-purge-in-repository-outage.md) caused it, before a release.

**How it showed:** With 1.3 s for each request of the S3 server, `purge undo` exited with 5 after 10 s and named no cause, 8 of 8 times. No request failed.

**Cause:** A sync of the ledger waits for the round in progress and then for its own append, and each makes several requests in sequence. The check took a timeout of 10 s as proof of an outage.

**Fix:** A sync ends after 10 s only if the backups report an error. Otherwise it waits up to 60 s, and then fails with `UNAVAILABLE`, which clients repeat.
The Go client gives the first attempt of the dry run 25 s instead of 15 s, because a repetition starts the wait again.

**Failed attempt:** Keeping the 10 s, letting clients repeat a timeout without an error, and counting an append that was in progress at the request. 1 of 4 undos returned its row, since each repetition began a new sync.
With the longer wait, counting that append made no clear difference (19 to 46 s, against 28 to 48 s), so it was removed.

**Test:** `TestSlowRepositoryPassesTheCheckOfAnUndo` in `internal/simulation`. On real processes, 4 of 4 undos return their row at 1.3 s.

**Cost:** Those undos take 28 to 48 s; release 0.11.0, without the checks, took about 11 s. A repository that hangs without an error keeps the command until its `--timeout`.
A dry run that a node does not answer moves to another 10 s later. By reading, a sync of over 10 s is still refused while the backups report an unrelated error.
