# A node forgot that it was declared destroyed

State: fixed

A model tester of the public interfaces restarted a destroyed node, which had already exited once, while the directory had no quorum. It ran with its replicas.

**Cause.** The node exited in the cycle in which its record arrived, 200 ms before the cache would have been written.

**Fix.** It saves the cache first, and exits even if that fails. The same holds for a cluster version that the binary does not support.

**Test.** `TestErasureWaitsForEveryDisk` starts the node again without the directory.

**Cost.** The exit waits for one write.
