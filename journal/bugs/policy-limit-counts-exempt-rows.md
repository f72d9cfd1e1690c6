# A policy's size limit counts the rows that an inner policy keeps

State: open

**Found by:** a model tester of deletion.

**How it showed:** Under `--max-size 1MiB`, a policy whose preview was one row of 21 bytes was refused, because a span inside it had 4 MiB and `--keep
forever`.

**Cause:** `admitChange` passes the policy's whole span to `CheckLimits`. Only the command's preview leaves out the spans of inner policies.

**Fix:** None was tried. The shards could return the spans that the change governs, and only those be measured.

**Test:** The expected failure `TestSizeLimitOfAPolicyIgnoresTheRowsOfAnInnerPolicy` in `internal/simulation`.
