# purge wait gave up if it started during an outage

State: fixed

**Found** by a model tester of the operator's tools. It exited with code 3 after 10 s.

**Cause.** It retried only after it had received the receipt once.

**Fix.** It retries once any node has named the cluster. If no endpoint ever answers it still fails, since that cannot be told from wrong
endpoints.

**Test.** `TestPurgeWaitMayStartDuringAnOutage`.

**Cost.** None.
