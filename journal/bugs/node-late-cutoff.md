# The Node.js example fixed its cutoff seconds late

State: fixed

**Found** by a model tester of the clients. Through a paused endpoint, a purge removed messages that were sent up to 3 s after it began.

**Cause.** The example first looked for a responsive node, with retries, and only then started its 250 ms.

**Fix.** The limit starts at the top of `write`. Further endpoints are asked after each tenth of it, and the clusters are compared
afterwards. `cutoffTimeoutMs` raises the limit for a distant caller.

**Test.** "a cutoff that arrives after its time limit is discarded", in `clients/typescript/tests`.

**Cost.** Connecting counts against the limit.
