# `recover` with an old disk loses acknowledged writes

State: outside the fault model

**Found by** the project's own exhaustive check, and reproduced by a model tester of the operator's tools. Nodes 3, 4 and 5 acknowledged a
purge and a put. All machines rebooted, node 3 from an old disk, and 4 and 5 stayed down. After `recover` the purged row was back and the put was
gone. With `--recovery-timeout` that happened without anyone being asked, and nothing reported the loss when 4 and 5 returned.

**Why no fix exists.** Compare that run with one in which all machines lost power when the copy of disk 3 was taken. Nodes 1, 2 and 3 have the
same bytes in both, and a reboot has erased their witnesses. Whatever they do in one run they do in the other. In the second, `recover` must
elect a leader, since that is its purpose. So it does in the first, where the write is only on absent disks. In general a commit has three
of five votes, so an election among E voters, of which r have old disks, sees it only if 3 + E − 5 > r. Four voters suffice for one
old disk, and the two that the fault model allows need all five, which is the default.

**What was fixed.**

- `--recovery-timeout` is removed, so a person always accepts the risk.
- A node that returns with the lost entries reports their shard and period in its log and in `status`, and is
  [rebuilt](recover-replica-diverges.md). `recover` names the shards that it would discard with a lost split.
- A permit omitted learners. One that had been promoted beyond the state of every voter that answered was not shown as missing, and was ignored if it
  ran. The permit lists learners, and does not hold while any replica that replies has a later configuration, so the others first catch up with it.
- `verify` compares the directory's replicas, and `recover` fails while the directory still waits.

**Tests.** `TestRecoveryWithAnOldDiskKeepsAnAcknowledgedWrite` in `internal/store` is expected to fail, and checks the report. The others are
`internal/server/recovery_status_test.go` and the rejoin script "a permit waits for a learner that may have become a voter". The simulation's seeds that used
the timeout run `recover` every 500 ms instead.

**Cost.** A cluster that relied on the timeout waits for the missing nodes, or for an operator.

## Second reading

Model-labelled, by reading only. **The argument holds without a repository, and for the writes that have not reached it.** With one, the two runs differ. The successor already marks the ledger's lost purges `given_up`,
but the change files also have the lost puts. Left to try: `recover` compares each selected log with the change files of its span, and refuses if they have a later change, so that the operator restores instead.
