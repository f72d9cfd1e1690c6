# What long seed runs found

After the Raft core, the cutoff fence and the direct log were in, the default 300 seeds passed. Runs of 50,000 to 400,000 seeds
on many machines still failed about once in 15,000 seeds, and each run found another cause. [The rejoin entry](rejoin.md) has three more.

| Failure | Cause | Fix |
|---|---|---|
| A leader lacked a committed entry | Three replicas had missed a move, and one was an old copy. A `recover` permit let them elect a leader in their earlier configuration, without the new voter, which was running. | A permit does not hold in a configuration that is older than a running voter which it lists. |
| A file held an erased value | A restored table reused a number, and inherited the checkpoint's watermark before its ID was compared. | Only a table with the expected ID inherits it. |
| A node applied nothing, in two runs | Applies were paused for memory, and the checkpoint that would free it waited for an apply. The first fix covered a split on a full disk, but not a prefetch. | Every end of such a wait starts the requested checkpoint. |
| A replica that had lost entries never rejoined | A failed election had raised its term, which it took for the new term that it had requested. | It keeps asking until it knows a leader. |
| A move never ended | The delay before a transfer was three times the election's duration, which could include a pause. In another seed, the only successor was draining. | The delay is bounded, and a draining voter may succeed if no other can. |
| Followers received snapshots for ever | A snapshot took longer than the log was kept. | The retention grows with the tables. It can still repeat on a nearly full disk. |
| A read was unconfirmed | The invariant sampled too rarely, and missed a replica that was verified within one cycle. | It samples after each callback. |

One seed of the last 1,124,000 (7095042, at `6eee60f`) failed the limit on progress. Reports that the network had delayed for a minute made
the directory take nodes for restored disks, so a purge was reported erased 52 s after its commit, against a limit of 40 s. That errs on the safe side.
The fix is in [delayed-report-regression.md](bugs/delayed-report-regression.md).
