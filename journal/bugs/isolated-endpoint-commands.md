# Commands stayed on an endpoint that was cut off from its peers

State: fixed

**Found** by a model tester of the operator's tools. While the first endpoint was isolated, `export`, `import`, `hold`, `purge` and `role`
failed on every run.

**Cause.** The probe asked only for the cluster ID, which an isolated node answers from memory.

**Fix.** While a read waits, the command also probes with a call that needs the directory's leader, and moves to an endpoint that answers
it. A change follows the read of its fence there. Making that the only probe would delay every command while the directory is down. `status`
gets an answer at once, so after an outage with silent nodes it asks every endpoint, and shows the view with the most nodes.

**Test.** `TestCallsLeaveAnEndpointThatIsCutOffFromItsPeers`, `TestStatusPrefersTheEndpointThatReachesMostNodes`.

**Cost.** Such a command takes about 2 s longer. A read that takes over a second costs the directory one call per second. During an outage, `status` takes
a second round of calls.
