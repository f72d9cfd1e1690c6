# The Node.js example wrote to another cluster

State: fixed

**Found** by a model tester of related call paths. After another cluster took over an endpoint, it acknowledged a put and a purge.

**Cause.** The example never learned its cluster, and named it in no call.

**Fix.** The first call learns it, and refuses endpoints of two clusters. Every attempt goes through `callNode`, which attaches the ID.

**Test.** "no call reaches another cluster that takes over an address", in `clients/typescript/tests`.

**Cost.** The first call waits up to a second for a silent endpoint, unless `clusterId` is set.
