# After a recovery of the directory, a rerun removed newer rows

State: partly fixed

- Group: Lost data and wrong answers
- Trigger: `recover` or a restore forgets the name of a purge, such as an interrupted one, and you rerun that purge after `recover finish`
- Effect: The rerun takes a new cutoff, and removes newer rows
- Workaround: Rerun such purges with their first `--cutoff` before `recover finish`.

**Found by:** a model that read the code. A scripted simulation then showed it.

**How it showed:** A named purge committed on a shard of other nodes than the directory's. `recover` gave up its claim and its receipt. The rerun found a free name, took a new
cutoff, and removed the rows written since the first run.

**Cause:** Only the directory knew the name. The shard releases a receipt once the directory has stored it, and a tombstone has no name.

**Fix:** The sequence of a named purge's request ID is now a 62-bit hash of its name, so its tombstones identify it. In a directory that has had a recovery, a name without a receipt is
looked up among the tombstones of the purge's first shard. If one is found, and no receipt is on its way, the run counts as [given up](recover-named-purge-not-repeated.md):
it is repeated with its cutoff and gets a receipt, or is refused if it has a seal, puts, point deletes or a precondition.

**Second fix:** From cluster version 5, a home shard that releases the receipt of a named purge keeps its request ID, its cutoff and a hash of its spans. The lookup falls back on that list,
so it also finds a purge by key, and one whose tombstones are dropped. An entry counts only above the directory's expiry bound, so an expired name is free, which the failed attempt below got wrong.

The list is in memory and in each checkpoint, so it cannot hold every name for the receipt retention. A recovery gives up only the end of the directory's log, so it has the last 256 names.
The purges after a recovery have 256 entries of their own, and evict no lost name. Entries leave after 30 days, because a name can be found from its hash.

**What is left:** After `recover finish`, the rerun is a first run in these cases, unless the ledger or a tombstone has the purge:

- The lost run had only claimed its name, or its home shard lost it too. No fix is complete there, as shown below.
- The shard has evicted it: it had 256 later named purges before the last recovery, or 30 days have passed.
- It ran below cluster version 5, or a restore has lost it.

**Tests:** `lost_names_test.go` in `internal/simulation`, and `named_runs_test.go` in `internal/shard`. `TestRerunKeepsItsCutoffAfterTheClaimOfAnInterruptedRunIsLost` is expected to fail.

**Cost:** After a recovery of the directory, each request of a name without a receipt makes up to two reads of a shard, each of which scans its tombstones. If it finds a run, it needs the leader of every shard.
A shard's metadata has up to 512 entries of about 55 bytes.

**Failed attempt:** After a recovery, shard leaders copied each named tombstone without a receipt to a directory row, which kept the cutoff beyond `--history`. A model tester showed that
under any hold that row outlived the rerun's receipt, because partial expiry did not delete it. A later use of the name then had the first run's cutoff, and left rows. The change was dropped.

**Since a recovery [founds a successor](../recovery-successors.md).** Until `recover finish`, an unknown name needs an explicit cutoff, and may have no seal, puts or point deletes. That also
keeps a lost name from taking a default cutoff for other spans. What is left needs an operator who finishes the recovery although such a purge will be rerun.
`TestUnknownNameNeedsAnExplicitCutoffUntilTheRecoveryIsFinished` covers the refusal. A lost name still accepts a purge of other spans,
with an explicit cutoff or after `recover finish`, because its fingerprint is lost too.

**Since the ledger restores names.** With a repository, [a lost receipt returns with its name](given-up-name-lost.md), so only the runs of the ledger's last seconds, and interrupted ones, remain.
The same holds [after a restore](restore-drops-claim.md).

**Why no fix is complete.** Take two histories. In one, a run claims a name on disks that the recovery then loses. In the other, the name is never used. Every surviving disk, and the repository, is
the same in both, and so is the next request with that name. That request needs a new cutoff in the second history, and must not get one in the first. A cluster can only
refuse it in both, and does so until `recover finish`; refusing for ever would end all named purges with a default cutoff. Only the caller knows more, and an explicit cutoff passes that on.

## A lost undone mark

This part is fixed. A recovery could give up the directory's `undone` mark while a shard kept the rows that the undo had loaded. After `recover finish` the receipt said `erased`.

**Fix:** A `load` command names the exempt purges that overlap its rows, and the shard keeps those IDs in its metadata, so snapshots and splits carry them. A report adds the IDs of
unapplied entries, and the plan stores the union. In the successor a listed purge is undone: in its receipt, for a load that exempts it, and for the undo of an earlier purge.

| Option | Verdict |
|---|---|
| Write the lost marks to the successor's directory | Rejected by argument. Readers would have to wait for that write, and the next recovery can lose it. Every node has the plans before it serves. |
| Keep every ID on the shard | Rejected by argument. Each checkpoint and report would grow without a bound. |
| Refuse an undo at the bound, or evict silently | Rejected by argument. The first blocks undos for ever, and the second keeps the wrong answer. |
| Keep the highest 256 IDs, and let a full list imply all lower ones | Chosen. At most 7 KiB for each replica. |

**Cost:** If a shard's list is full at a recovery, its older purges are reported as `undone` even if they were erased. That errs on the safe side, and lets no load exempt them.

**Tests:** `TestUndonePurgeIsNotErasedAfterARecoveryOfTheDirectory`, `TestUndonePurgeIsNotErasedAfterItsShardHasEvictedItsID` and, on real processes, `TestPurgeStaysUndoneAfterARecoveryLosesItsMark`.

## Second reading

Model-labelled, by reading only. **The argument holds only without a repository, and only if every disk that knew the run is lost.** The two histories have the same repository because
the ledger learns of a purge afterwards. It listed two fixes:

- Append the name and its cutoff to the ledger before the purge commits. That also covers a restore. Each named purge then waits for an upload, and fails while the repository is down. Not built, and left to try.
- Keep the names on the purge's shards. That is the second fix above.
