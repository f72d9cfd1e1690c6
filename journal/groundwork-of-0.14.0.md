# Preparing the code for several redesigns at once

The loop, replication, leadership, routes and tables were all to change together. Four places had been edited by most earlier changes.

| Place | Change |
|---|---|
| `replica.Host`, proposals and applies | One embedded struct each for ordering, peers, queues and budgets, and one file per job. `imports_test.go` refuses a new importer of `replica`. |
| `store.Budgets` | One struct per component. The scheduler's had been a copy of ten fields. |
| `Node.Serve` | `AdmissionStage` may refuse or delay a request. The rate limits are its only stage so far; the scheduler in `server/data` still precedes it. |
| The three lists of bugs | Generated from `journal/bugs`. The order within a group is now by name, no longer worst first. |

Changelog fragments were not needed: Git's union merge sufficed for a list that only grows.

## The CI

`.ci/run --quick` took 167 s for a change of the store on a busy machine, nearly all of it the store's own tests.

The race detector now runs the tests of `store`, `directory` and `coordinator`. In one process the store's had not ended after 15 minutes, because almost none of them is parallel.
Each test therefore gets a process.

**Tests of one seed do not survive a change of the schedules.** Several flipped without any change of their subject: the tests of three open bugs stopped failing,
and others lost their premise. [One of those bugs](bugs/abandoned-merge-delays-erasure.md) was fixed once a directed test showed it.

**A wrong guess.** The golden clusters of early releases began to lose shard bounds in slow runs. They are now raised to cluster version 6, so their unmarked small shards merge after 10 s.
The first repair split at each existing bound to mark it. That passed on a quick machine, but such a split does nothing. The test now turns merges off.
