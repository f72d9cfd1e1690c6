# An isolated endpoint failed every purge of the Node.js example

State: fixed

**Found** by a model tester of the clients. Each purge got `CUTOFF_TIMEOUT`, although four nodes were healthy.

**Cause.** The example asked one endpoint for the cutoff, and kept it after a failure.

**Fix.** It asks further endpoints within the limit, and continues with the one that answered.

**Test.** "a purge continues with the endpoint that fixes its cutoff", in `clients/typescript/tests`.

**Cost.** None.
