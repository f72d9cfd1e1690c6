# Unavailable shards kept the later keys from getting a base

State: fixed

**Found by:** a model tester of the operator's tools, on real processes.

**How it showed:** While 200 shards had no quorum, a healthy shard with later keys got no base, and its last one expired. The simulation shows the same behind 250 keys of an unresolved write.

**Cause:** Each plan replaced the queue by the due spans in key order, which returned the failed requests to its front.

**Fix:** Keys keep their turn across plans, and newly due ones follow. The requests for shards that have not answered the ledger's survey come last.
They are not omitted, because a shard can fail the survey, for example with an unpublished receipt, and still write a base.
A request whose keys have all been unresolved for 5 s fails at once. While each waited 2 s, their turns delayed the other bases beyond the test's limit on one of ten seeds.

**Tests:** `TestUnresolvedWritesDelayNoBaseOfLaterKeys` in `internal/simulation`, and `TestNewPlanKeepsTheTurnOfEachKey` in `internal/backup`.
A simulation of 200 unavailable shards on seven nodes did not show the bug.

**Cost:** Each plan sorts the queue twice. A new leader of the directory started in key order again, which was [another bug](leader-changes-starve-last-keys.md).
