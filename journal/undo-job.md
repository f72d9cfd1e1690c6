# Undo as a durable job of the server

## The problem

An undo checks, holds the history, stops a policy, marks the receipts and copies the rows. The mark is final, but the holds lasted an hour and the copy died with its command. So an interrupted undo
could leave a purge `undone` whose rows never returned. Three commands each drove those steps in their own way, with the user's permissions and outside the simulation, which only imitated them.
Undo had 58 bug entries, and 24 of them were found while another was being fixed.

## The rule

From cluster version 7, `internal/undo` runs `purge undo`, `import --undo` and `backup restore --live --undo`. They differ only in the source of the rows: the history, the client, or a repository.

| State | What exists | Who advances it |
|---|---|---|
| `prepared` | Only holds in the GC policy, which name the job | The node that got the call. The directory's leader refuses the job at its timeout. |
| `stopping policies` | A system row, written together with the marks, under the fence of revocations | That node, and after 2 s the directory's leader. A second write adds the policy's later purges. |
| `loading` | The row has a cursor, counts and the loads' fence | The directory's leader, on eight shards at once. For an import, its command. |
| `done`, `refused`, `cancelled`, `replaced` | The row, for at least a week | Whoever sees a final state releases the holds. |

- **The holds are the list of jobs.** The leader needs no scan and no timer for them, and a cluster without an undo sends nothing.
- **Every change of state is a conditional write of the row.** A refusal writes it too, so no delayed attempt can commit afterwards.
- **The row has no key of a data row.** Its cursor is a shard ID, and the last error stays in the leader's memory. A later purge of such a key could otherwise be `erased` before the row's old versions are.
- **A load's fence rises only by a write of the row.** A deposed leader therefore cannot store a row that its successor has reported as sealed.
- **A job that cannot continue keeps its holds.** That delays erasure, but only of keys that its user could undo anyway. A rerun replaces it, and `undo cancel` ends it.

`backup restore --undo` into a new cluster was a durable job already. Nobody else can use that cluster meanwhile, so it needs no hold, and it stays in `internal/backup`.

## Options and wrong guesses

| Option | Verdict |
|---|---|
| Create the row first, in a phase `holding` | The first design. The leader would have to poll the system shards for new rows. |
| "No row reaches the user, so `read-held` is unnecessary" | Wrong: the rows reach the user when they return. The job reads as its user, and probes each span before the commit. |
| One hold of the hull at the oldest purge, even where a shard has passed it | My first plan, since such a hold still stops every threshold. But shards with equal holds may merge, and take the higher threshold. So the job replaces it by holds that no shard has passed. |
| The last copied key as the cursor | Rejected for the erasure of that key. After a failure, one shard's rows are offered again, and count as superseded. |
| An import's rows in the job | The server cannot continue a client's file. Only its holds, marks and policy stop are durable, and the holds end an hour after the last renewal. |
| One job for each `--undo` of an import | Built first. An existing reproduction with 256 of them did not finish in 120 s. An import now prepares one job for the holds of 64 targets, and commits the targets that a batch covers together. |
| Cancel the job when its command is interrupted | Rejected: that is the loss which the job is meant to prevent. |

## The checks

`TestUndoJobModel` in `internal/undo` visits every state of one purge of a current policy on two shards, with two leaders whose steps take effect at any later time, revocations, and a later purge.
The design has no violation, and a marked job can always finish. The model has no merges, clocks or seals.

| Variant | Violation |
|---|---|
| Mark before every shard has the hold; an unconditional commit; a hold that expires; a release without a final state | A marked purge loses its rows. |
| Copy before the ledger has the mark | A restore would apply the purge to returned rows. |
| Copy before the policy is stopped | The policy removes the rows again. |
| List the later purges before the stop | One of them is not undone. |
| Only the leader checks the roles | A load follows the revocation. |
| Stop the policy without its ID | A deposed leader stops a later policy. |
| Cancel after the mark | A refused undo has changed something. |

Every fifth ordinary seed commits jobs with one call, as a command that is then lost. The checker expects the rows that the purge's acknowledged write removed from a client's scan.
The run fails unless a committed job finishes. Undos of policies and from a repository run only in scripted scenarios.

## On real processes

Five nodes on a shared, overloaded 32-core machine, 800,000 rows of 100 bytes in eight shards, three alternating rounds of `purge undo`: 1.67 to 1.70 s with 0.13.0, and 1.78 to 2.25 s with the job.
By reading, the leader notices a job up to 250 ms late, and each shard's scan and load alternate instead of overlapping. All rows pass through the directory's leader, which was not measured under other load.
With the command and all five nodes killed during the copy, every row returned after the restart, in one run.

## Interactions

| With | Effect, or test in `internal/simulation` or `internal/cli` |
|---|---|
| Lost commands, nodes and leaders | `TestUndoSurvivesTheLossOfItsCommandAndOfItsNodes`, `TestStalledUndoKeepsItsRowsBeyondItsTimeout`, `TestUndoThatHasEndedWhilePreparedCannotCommit` |
| Splits, moves | The seeds. A shard's start key never changes, so the cursor stays valid. |
| Merges | `TestUndoOfAPolicyKeepsItsOldPurgeThroughMerges`. If the cursor's shard has merged, its purge is copied from the start. |
| Cross-shard writes, purges, cutoffs, feeds | As for any load; the seeds |
| Retention policies | `TestUndoOfAPolicyMarksThePurgeThatFollowsItsCommit`, `TestUndoOfAPolicyHoldsEveryPurgeThatItMarks` |
| Erasure | A receipt names the job's hold as its delay. An old hold splits shards at its bounds, as any other does. |
| Holds | They count toward the user's quota. `hold release` refuses them: `TestOnlyItsUserOrAnAdministratorEndsTheHoldOfAnUndo`. |
| Seals | `TestUndoLoadsARowWhoseSealWasRemovedAfterItsPurge` |
| Roles | `TestUndoContinuesWithoutItsCommandAfterARevocationAndARestart`, `TestRerunOfAnUndoReplacesItsFailingJob` |
| Rate limits | Its scans are charged as the command's were. |
| Backups, restores | The ledger has the marks and no job, so a restore refuses the purge unless it is named. Loads wait for the ledger. |
| Recovery, old disks | A recovery can lose the row or the holds. The job then times out or stops, and the runbook's repetition of recent undos applies. |
| Full disks | A failed write is retried under the holds. Only [a trial on real processes](trial-of-undo-restores-and-consolidation.md) covers that. |
| Mixed releases | Below cluster version 7 the command drives the undo, in the files `legacy_undo*.go`. `MarkPurgeUndone` stays for other programs. |

## What it does not close

| Bug | Why |
|---|---|
| [rerun-refused-after-import](bugs/rerun-refused-after-import.md) | Its undo case needs an edited file, whose values the job never sees, and the two clusters of its proof stay equal. Its other cases have no undo. |
| [import-restores-deleted-rows](bugs/import-restores-deleted-rows.md) | The missing deletions are another cluster's. A job knows only its own cluster's receipts. |

## Two tests that assumed a dead undo

Both repair a damaged file of the repository, and then expected the failed undo's holds to remain. A job now finishes by itself after the repair, so they failed on a busy machine, with the right rows.
`TestFailedUndoKeepsItsHoldsAndNamesItsMarks` now repairs the file after it has checked the holds. `TestLiveUndoOutlastsTheHistory` accepts a rerun that is refused because the first job has ended, and requires the same rows.
A delay of 8 s before that rerun reproduced the refusal.
A model that read this change found it less strict. The test therefore also reruns before the repair, which must not be refused, and deletes a key in its last shard.
That reader found the same race in `TestSlowUndoOfATenantKeepsItsHoldIfItIsInterrupted`, which now checks the hold and accepts the same refusal. `TestLiveUndoWhoseLaterPageFindsNoRepositoryHasAnUnknownOutcome` still relies on unmounting before 30 shards have loaded.
