# Abandoned version scans blocked all purges for minutes

State: fixed

A model tester of the server's guards called `ScanVersions` from 10,000 callers for 5 s. Other tenants' purges and usage estimates failed for minutes afterwards.

**Cause.** Each attempt queued a task on the workers that also check the sizes of purges, without limit, and no call stopped with its caller.

**Fix.** Each user has a bounded queue for each method, from which a few calls run. A call whose caller has gone starts no further operation, and keeps
its permit until the started one ends; otherwise short deadlines would bypass the limit. A node also queues at most 32 version scans, because many gateways
and repeated attempts reach one replica.

**Tests.** `TestEveryMethodKeepsItsPermitUntilAbandonedWorkEnds`, `TestAbandonedCallStartsNoOperation`, `TestOneUserCannotTakeTheCallsOfOthers` and `TestQueuedVersionScansAreBounded`.

**Cost.** One user runs four such calls per node and [shard](permit-starvation.md) at a time.
