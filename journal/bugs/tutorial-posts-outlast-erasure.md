# The erasure of a person leaves the messages that were posted as in the tutorial

State: fixed

**Found by:** a model tester of the manual, on a real process. In release 0.13.0 the tutorial wrote no author entry, so it did not suggest that the procedure applies.

**How it showed:** After the tutorial's two posts, the procedure for Alice ended with `erased` and no newer rows. Both messages were still readable, and their author entries were gone.

**Cause:** The tutorial's message keys ended with the timestamp. The data model's, which `chat.py` selects, end with the user.

**Fix:** The tutorial writes the data model's keys.

**Test:** `TestProcedureErasesThePostsOfTheTutorial` in `internal/cli`.

**Cost:** None.
