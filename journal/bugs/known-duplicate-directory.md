# A paused node that resumed after its copy had served lost a write

State: fixed

**Found by** the project's own review, and reproduced by a model tester of the operator's tools. Node 3 froze, and a copy of its disk
started elsewhere. The copy and nodes 4 and 5 acknowledged a purge and a put, and crashed. The original resumed, and elected a leader
with nodes 1 and 2, which had neither.

**Cause.** A later Rejoin outdated a disk only while its replica verified itself after a start. A process that was already Current
never checked again, and even adopted the timestamp of the copy's Rejoin as its own.

**Fix.** A Rejoin names the incarnation that asked for it. A replica that sees a later Rejoin for another incarnation becomes Unproven.

The copy counts only after a majority without it has logged its Rejoin R, so each quorum with the original contains a holder of R.

| The original would | Why it cannot |
|---|---|
| Acknowledge an entry after R | It checks each append and snapshot for R first. |
| Lead, or vote for or confirm a replica that lacks R | The holder refuses that replica, whose log or term is older. |
| Vote for or confirm a replica that has R | The request names R. A leader also drops the grants and the replies from before it logged R. |
| Count in a poll for a cutoff | Each report has its log's rejoins, and excludes the reports that they supersede. |

The first plan had every receiver check every response. The original's own check needs no field in appends and their responses. The larger
bounds of the exhaustive check then found a gap after 1.6 million states: a replica that was not yet admitted installed a snapshot with R,
and accepted a delayed admission from before R. Such an admission is void.

A delayed probe could now depose a healthy replica, so a leader logs a Rejoin only for a probe that knows the previous one, and only once for an
incarnation. For the same reason a superseded process does not exit: it cannot tell whether the other copy still runs. Two copies that
both keep running supersede each other in turn, which is safe, but leaves that voter unavailable.

A copy that includes the memory or the witness of its machine logs no Rejoin, and stays undetected.

**Tests.** The three `TestResumedOriginalOfACopiedDisk` tests in `internal/store`, and the bounds `running-copy` of the exhaustive check,
which loses a write without the rule. Its large forms pass with 1.2 million states for three voters and 2.3 million for five; one that also had a write
and a recovery election had not finished after 15 minutes. The rule also covers the sequence that "the witness excludes earlier splits" guarded against, so
that case now removes both rules.

**Cost.** New fields in the log and the peer protocol: about 19 bytes in heartbeats and vote requests, and 25 for each logged Rejoin in a
voter's report. A disk that has missed a Rejoin needs one more round of probes, 150 ms. Speed was not measured.
