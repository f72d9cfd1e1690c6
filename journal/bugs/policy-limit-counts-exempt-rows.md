# A policy's size limit counts the rows that an inner policy keeps

State: fixed

**Found by:** a model tester of deletion.

**How it showed:** Under `--max-size 1MiB`, a policy whose preview was one row of 21 bytes was refused, because a span inside it had 4 MiB and `--keep
forever`.

**Cause:** `admitChange` passes the policy's whole span to `CheckLimits`. Only the command's preview leaves out the spans of inner policies.

**Fix:** The node lists the policies of the span, and measures the keys that no inner one governs, with the preview's function. An inner policy could then be removed between
the check and the commit, and neither change would measure its rows. So a removal inside the span outdates the fence of a shortening change. Both need cluster version 5.

**Tests:** `TestSizeLimitOfAPolicyIgnoresTheRowsOfAnInnerPolicy` and `TestSizeLimitOfAPolicyCountsTheRowsAroundAndOfARemovedInnerPolicy` in `internal/simulation`.

**Cost:** A shortening change without `--allow-large` reads each of its shards once more. Any shortening change starts again if a seal or policy inside its span is removed meanwhile.
