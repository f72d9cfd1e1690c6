# Concurrent runs that were all refused left their name claimed

State: fixed

**Found by:** a model, by reading. Scripted simulations of `0e3393e` then showed each case in five of five seeds.

**How it showed:** Two runs claimed a name, a limit refused both, and both releases succeeded. The next run had the first one's cutoff, and would have left the rows written since.
One run that repeated its claim under a new ID had the same effect. A run was also reported as refused after another had committed with its cutoff.

**Cause:** One bit recorded that a claim had been taken over. It could not tell an interrupted run from one that was refused later.

**Fix:** A claim lists its runs. A release removes one, and the last frees the name. The release by the run that supplied the cutoff fails while another run can use that, so its
client waits, or reports an interruption. After 1,024 unreleased runs, the oldest count as interrupted.

**Tests:** `TestConcurrentRunsThatAreAllRefusedFreeTheName`, `TestRunThatRepeatsItsClaimStillFreesTheName` and `TestReleaseFailsOnceAnotherRunHasCommittedWithItsCutoff`.
The seeded simulation checks that a name is free after all of its runs were refused.
