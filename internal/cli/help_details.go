package cli

// These paragraphs end the --help of their commands. They have the reference details that the manual leaves out.

const exportDetails = `The export fails if it cannot create its hold, which --hold may set to at most 7 days. If the hold is released
or expires early, the export continues while its timestamp is within --history. With --at, it needs the
permission read-held once that timestamp has left the history.

An existing file is refused without --resume, and so is one that another export is writing. --parts writes
at most 256 files, and one per shard. Each is an export of its own span, at the same timestamp.`

const importDetails = `The result counts each row as loaded, superseded, deleted, purged or sealed, and counts the origins that were
lowered to the as-of time. Rows that an earlier run or attempt has stored are superseded. Of a key's rows with
the same timestamp, the stored one wins, or else the first in the file.

At a bad line, import stops and names the line; the rows before it are loaded. --skip-rows takes the count from
the last progress line or the error. Import reads up to eight files, or parts of a large sorted file, at once,
with about 400 MiB of memory at most. Sorted rows from a pipe reach one shard at a time.

A file without an as-of time takes the start of the import. Fixing that time needs a majority of each shard
whose keys the user may read and write, and with TLS of the directory. Of a repeated key, the first row that no
deletion covers wins. A deletion does not cover a row whose timestamp is later than it, or than its cutoff.

A predecessor's export that is newer than the writes which recover has kept exits with code 2, because that
cluster may have run on. Pass --exported-at with the export's time, which the error prints, or with the start of
the recovery if that is earlier.

--undo marks a purge at the first row that it covers and no seal does.`

const importJobDetails = `Creating a job needs the permission read on its span, and hold if it can outlast the erasure deadline. Ending
another user's job needs hold. Only an explicit --expires shortens a job. The cluster splits the shards at the
bounds of an old job, so that it keeps no other keys. import --job refuses a key outside the job's span.

An import without --job has a temporary job, which outlasts a killed command by 10 minutes. A user with separate
spans in one shard may get none, and needs --job for an import that outlasts --history.`

const purgeDetails = `With TLS, a user without the role monitor sees only the purges of spans that it may read or range-delete. It
sees only the keys that it may read, write or range-delete, and needs all of them to look up a purge without spans.
The state still covers the hidden keys, but their newer rows are unknown, so --require-empty exits with code 6.
A list also has the user's part of other purges, without the name and with the state of that part.
It says if older receipts have expired, in JSON by expired_through. After the delay restored_disk, a receipt is kept
for the whole retention from its second confirmation.

Changing the settings needs the role admin, and returns once every shard has logged them. If a shard has no
quorum, it exits with code 4; repeat it.

A name is UTF-8, and not in the form of a purge ID or a policy ID. The lookup of a name that no run has claimed
needs no data shard. An explicit cutoff that a program has not described matches only the same cutoff, or another
without a description.

The console and the metric tidemark_erasure_lag_seconds count a given-up purge until its repetition is erased,
or its own receipt expires. A shard records the 256 newest purges that were undone in it. If that list is full at a
recovery, all its older purges become undone; repeat those that must be erased.`

const purgeUndoDetails = `A name also stands for its given-up runs. With TLS, the command exits with code 6 before its first mark unless the
user may hold all of the rows, in at most 64 holds. After its marks, the cluster loads the rows also without this
command, which exits with code 4 if it is interrupted, if a step is refused, or if one fails for --timeout.

Sealed rows give exit code 9; if seals cover every row, nothing changes. The undo of several purges omits and lists
those that have left the history. If one of them is already undone, it loads the other rows and exits with code 2,
because it cannot tell whether an earlier run has loaded that purge's rows. If none has, use import --undo.`

const restoreDetails = `The default time is one that covers the spans within 30 s of the newest. It is refused if a span, or the ledger, ends
over 30 s before other rows do. The times are chosen once, whatever the source writes later. A hold that this restore
shortens has its history again in a later restore of a base with that history.

If the previous writer has written within 10 minutes or is still restoring, --take-over watches it for up to 14 s.
It fences nobody, and exits with code 2, if that writer has written since the plan was made, unless you pass
--fence-running-writer, or if another cluster has taken over since. With a slow repository, stop the writer first.
After the take-over, purge wait fails on the previous writer.

In --undo, a name stands for all its runs. A policy's ID stands for its later purges, and the policy then keeps rows
forever. With --live, the command waits up to 30 s for the change files to cover the time before the purge.

The later batches of a stale span are printed as "Partial batch". A missing span is printed as "No base", and keeps
only the ledger's seals, holds and policies. It makes no purge available to --undo, and a policy's purges in it stay
unmarked. --allow-missing is refused with --live. In the restore of a span, seals, holds and policies end at its
bounds, which gives a wider policy a new ID.

If the backup's roles lack the caller, the command exits with code 4, and the restore continues. It also exits with
4 if another cluster takes over during the restore: the rows are then complete, but have no backups.`

const recoverDetails = `The command makes the plan, so nodes refuse it if it lacks their cluster version. It lists a decommissioned node that
an old log still names as a voter as missing. A shard's first election waits until each of its voters in the
successor has a copy. Its watch of the backup repository ignores a cluster that has restored with --take-over.

After --destroyed-nodes, purged rows of the other shards still leave the disks. Their receipts stay committed while a
node lacks a table or the manifest of the unavailable shard, or while that shard's log has a write that also covers
another shard. Its bounds stay on the disks. If a deletion removes the last row that has the next shard's start key
as a prefix, later purges stay committed if they cover a key between that bound and the next remaining row.`

const holdDetails = `The JSON fields are name, span, timestamp, principal, state and, for an expiring hold, expiration_timestamp.`

const sealDetails = `The JSON fields are name, span and state, with timestamp from create and remaining from remove. Without --name,
create chooses a unique one. list joins the spans of each name that touch. Without a span, remove ends the seal one
span after another. With one, it prints the other seals that remain there, and exits with code 2 if none had the name.`
