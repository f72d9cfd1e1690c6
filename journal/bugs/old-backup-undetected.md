# Three restored disks went unnoticed

State: outside the fault model

The manual admitted it, and a model tester of suspected bugs showed that even intact witnesses missed it: with one restart between the backup and its restore, no node recorded a loss.
A put was gone and a purged row was back.

**Cause.** The log compared its last sequence with the witness's only within one lineage, and each start begins a new one. The reason was that a directory may have run on another machine.

**Fix.** Sequences continue across lineages, so a directory that ran elsewhere is beyond the witness, and a log below it has lost data in any lineage. A list of ancestors in the witness, as the tester
suggested, is bounded, and so would miss an older backup. The sequence misses one case: a log that was cut short by an earlier loss, and has not yet grown back to the backup's sequence.

**No general fix exists.** Let nodes 1 to 3 acknowledge a write while 4 and 5 are down. Then restore those three disks and reboot their machines. All five now have exactly the state of a run in which
they lost power before the write. That run must recover without an operator, so this one does too. A commit has three votes, so an election of E voters survives r rollbacks only if 3 + E − 5 > r,
and with r = 3 no E suffices. Only evidence outside the machines, or an operator's consent after every power loss, would help.

**Tests.** `TestThreeBackupsFromBeforeARestartWaitForOperator`. `TestThreeRestoredAndRebootedMachinesLoseNoWrite` is expected to fail.

**Cost.** Restoring most of a shard's nodes from backups without a reboot needs `recover`. So may the return of a directory that lost data on another machine.

## Second reading

Model-labelled, by reading only. **The argument holds without a repository, and for the writes that have not reached it.** A repository is evidence outside the machines: its receipts and change files have what the restored disks lack.
Nothing compares them with a shard. The [append token](cloned-cluster-writes-repository.md) reveals only an old directory, and ends its backups while the cluster serves on.
Left to try: a shard that elects a leader after its quorum has rebooted first compares its log with the repository, and waits for an operator if it is behind.
A power loss then also needs the repository, or an operator.
