# Undo as a durable job of the server

**Designed and modelled, but not built.** Undo is still a long transaction that the command drives.

## The problem

An undo checks, holds the history, stops a policy, marks the receipts and copies the rows. The mark is final, but the holds last an hour and the copy dies with its command. So an interrupted undo
can leave a purge `undone` whose rows never return. The 948 lines of `cli/importer/*undo*.go` run with the user's permissions and outside the simulation, which only imitates their steps.

## The design

A job is a load job that also names its purges, its user and its source: the history, a repository, or a client's file. The directory's leader runs it, and a new one continues from its phase.

| Phase | Steps | Ends with |
|---|---|---|
| `holding` | The job is a hold without an expiry, below its oldest purge. Each shard logs it. | A refusal if a shard's history has passed, or the user cancels. Nothing has changed then. |
| `committed` | Stop the policy, by its ID. Wait until the ledger has the marks. Each shard's leader then loads its rows, with the user's roles checked at apply. | `done`, once every shard has |
| `done`, `refused` | The hold ends. | |

**One write commits the job and marks its purges,** conditional on the phase `holding` and on the fence of revocations. The phase therefore has to be a row of the system shards, like the marks, and not only a part of the GC policy.

The commands keep their flags and exit codes: they create the job, and wait for it.

## The model

[`experiments/undo-job-model`](../experiments/undo-job-model) has one purge of a current policy on two shards, two leaders whose steps take effect at any later time, and revocations.
The design has no violation, and a marked job can always finish.

| Variant | Violation |
|---|---|
| Mark before every shard has the hold; a commit that ignores the phase; a hold that expires | A marked purge loses its rows. |
| Copy before the ledger has the mark | A restore would apply the purge to returned rows. |
| Copy before the policy is stopped | The policy removes the rows again. |
| Only the leader checks the roles | A load follows the revocation. |
| Stop the policy without its ID | A deposed leader stops a later policy. |
| Cancel after the mark | A refused undo has changed something. |

## Not modelled

- **A policy's purges between the listing and its stop.** They have to join the job after the stop, with a second write of marks. The hold must then cover the policy's span from the start.
- **A revoked user's job** holds its rows and delays their erasure. It needs an administrator's command that abandons it, and an alert.
- **A client's file as the source.** The server cannot continue that copy, so only the hold and the marks become durable.
- Splits and merges during the copy, recovery, and a job in a restored ledger.

## Order of work

1. The job's row, its phases and its hold, with the history as the source. Replace `undoRecentPurge` in the simulation by it.
2. The policy's later purges, in the model first.
3. The repository as the source, from the live restore; then files.
