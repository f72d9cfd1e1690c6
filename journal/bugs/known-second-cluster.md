# Emptied founders created a second cluster

State: fixed

- **Found by** the maintainers, who excluded it from the fault model; a model tester of the operator's tools reproduced it.
- **Symptom.** The nodes in `--join` lost their disks in a site's outage and started first. They created a new cluster, which said that
  acknowledged rows were absent, and every node with data then exited.
- **Cause.** 1.5 s without a call from a member counted as proof that no cluster existed. No timeout can show that.
- **Fix.** `start` never creates a cluster. `tidemark init` reads the founders' tokens once, and then asks for a cluster of exactly those
  directories. An emptied directory has another token, so a delayed attempt creates nothing. Only the first founder creates the record, so
  concurrent attempts agree. `local start` does this only while its description names no cluster.
- **Tests.** `TestEmptiedFounderWaitsForItsCluster` fails if a waiting node creates the cluster by itself.
  `TestDelayedOrRepeatedCreationCreatesNothing` and `TestInitNeedsAnAdminAndEveryFounder` cover the command.
- **Cost.** Every script that creates a cluster from `start` needs one more command. A new cluster no longer listens for 1.5 s.
