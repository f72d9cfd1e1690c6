# A successor's nodes use the default purge limits until its directory has served

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A voter of the directory crashed during `recover`. A purge of 1 MB then committed under a `--max-size` of 50 KiB.

**Cause:** A successor's nodes drop their settings. The absent setting got the version of the new generation, which is after every version that the
shards had logged.

**Fix:** An absent setting has no version until the node has received all records, so the shards' limits win. Taking the generation from the cluster's
record was rejected: that record can arrive before the setting, and the roles cache their version when they arrive. Rate limits still begin with the
first feed.

**Test:** `TestSuccessorKeepsItsLimitsAndFeaturesWithoutTheDirectory` in `internal/simulation`.

**Cost:** None.
