# A node with two empty volumes recorded no loss

State: fixed

A model tester of the public interfaces restarted three nodes with empty `tables/` and `log/`. The two lagging nodes then supplied the state: a put was gone, a purged row was back,
and no node logged an error.

**Cause.** Each directory was checked only against the other, never against the node's identity.

**Fix.** Such a node [refuses to start](empty-tables-erases-log.md). If the operator replaces the volumes, an initialized node records the missing manifest and log as a loss, so
three such nodes wait for `recover`.

**Tests.** `TestThreeDamagedDisksWaitForOperator/replaced_volumes`. Without the fix, the simulation's fault `empty-volume` fails on 36 of 60 seeds. Two such disks lose nothing, so the
fault needs its own check, that the loss is recorded.

**Cost.** None beyond that of the refusal.
