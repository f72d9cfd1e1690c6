# The manual's erasure of one person reports success after a failed scan

State: fixed

**Found by:** a model tester of the fixes for the manual.

**How it showed:** The node paused for 33 s during the scans. One printed an error, and the script went on, even under `bash -e`. The receipt said
`erased`, one channel still had the person's rows, and the channel entry that led to them was gone.

**Cause:** A pipeline has the exit code of its last command. The test ran the recipe with `pipefail`, which the manual did not set.

**Fix:** The recipe starts with `set -euo pipefail`.

**Test:** `TestProcedureErasesNoPersonPartly` in `internal/cli`.

**Cost:** None.
