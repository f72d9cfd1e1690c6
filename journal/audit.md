# An auditor that shares nothing with the system

## Problem

The simulation, the chaos scenarios and the workload all use one checker, and two of them use the Go client. A
mistake in either, or a case that their authors did not think of, is invisible to all of them. The audit had two
parts, both by a model that wrote none of the engine: reading the code, and a separate recorder and model.

## What reading found

The auditor's runs found no violation, among them one with 168,701 writes in 8 minutes of faults, and one of a build
with the race detector. All three bugs came from reading, and each lay between two components.

| Bug | Why no test saw it | Fix |
|---|---|---|
| One old disk lost an acknowledged write. A data directory is copied to another machine and runs there. The copy left behind matches the first machine's witness, so it started as intact and completed a majority. | The simulation has one witness per node. The case was known, and had only a note in the format's page. | Probes carry the log's lineage and its predecessor. A peer that has seen another successor says so. |
| Import restored purged rows. A receipt is published after the acknowledgement, and a failure of the home shard's leader delays it by an election. | The tests waited for the receipt before each import. | The first listing waits until no shard holds an earlier unpublished receipt. |
| The Go client reported the rerun of an expired named batch as not applied, although the first run may have been. | Only the server's error code was tested. | `REQUEST_EXPIRED` matches `ErrOutcomeUnknown`. |

Reading missed a fourth, which was found and fixed meanwhile: a recovery vote request that arrived after its
election let a rolled-back replica skip its rejoin.

### Options for the witness

| Option | Result |
|---|---|
| Remove the witness at a clean shutdown | Misses a move after a crash, and makes a clean restart of three nodes need all five. |
| Expire the witness by age | Depends on a clock, and proves nothing within the period. |
| Peers reject a predecessor that is not the last lineage they saw | Wrong when a node restarts twice unseen: an intact replica would need an operator. |
| **Peers reject a second successor of one lineage** | Chosen. It has no false positives, and needs no format change. |
| The same, stored durably with the rejoin marker | Closes the case in which every reachable peer has restarted since the move. [Built later](moved-directories.md), in place of the above. |

## What the auditor missed at first

A build whose leaders did not confirm latest reads passed twice: with pauses, and with reads left in the paused
leaders' sockets. The likely reason is that a resumed leader finds the new term in its peers' sockets before gRPC
has decoded a request. With a proxy that holds the peer traffic, the same build gave 10 stale reads in 9,505.

One run joined another test's cluster, because a node of that cluster held a port of the `--join` list. The auditor
now has a loopback address of its own, and binds each port before it starts a node.

## The second review

It covered every change after `0517afa`, and is model-labelled too. It found no wrong answer, lost write or broken
erasure, by reading or by the auditor. It found three other defects.

| Defect | Evidence | Fix |
|---|---|---|
| `sync_file_range` consumes a file's writeback error, and only `EIO` and `ENOSPC` were passed on. After `ENOLINK`, `ETIMEDOUT` or `EROFS`, the table's `fdatasync` would succeed. | Reading; no failing device was at hand | Only the errors that mean "unsupported" are ignored |
| One 16 MiB stream message of tiny requests was decoded and answered at once, outside every budget | A node with `--memory 256MiB` peaked at 552 to 658 MiB, and took 15 to 50 s | 4,096 requests at a time: 95 to 105 MiB, 5 to 11 s |
| The Go client appended a response batch's unknown fields to those of all earlier batches | A test with a field of a later release | Reset for each message |

It missed several defects that cost availability, among them the reuse of a table that was already unlinked. Millions of
[simulation seeds](simulation.md) found those.

These suspicions were wrong:

| Suspicion | Why not |
|---|---|
| The page cache takes an empty value for a point delete | A decoded value is never nil |
| A pooled cursor keeps the `since` of a page update, and a get then misses versions | `Close` clears it |
| A misrouted late retry, whose precondition is on another shard, is logged again | The store routes by the home key first |
| An entry's pooled scratch buffer outlives its apply | Both decoders copy what they keep |
| Raft takes a short or empty result of `Storage.Entries` for a gap | It takes it for the size limit |
| A crash while a table overwrites an obsolete one exposes old rows | The file has a number that no checkpoint names, and holds the watermark at zero until it is removed |

The auditor itself needed four corrections:

- Its values were incompressible, so no entry was compressed, and it searched for their last bytes, which a match can
  absorb. Half of the values now end in zeros, and it searches for the middle of the random part.
- Its proxy waited for 23 bytes, where the client stream sends 4. Every `import` check but one was skipped, and the run
  passed. Only the count of checks showed it.
- Reads in the future hold the hybrid clocks still, and two shards then gave one key the same timestamp. That is
  documented, but the model had no rule for it, and reported 48 false violations.
- One run lost its two paused nodes at once, without a message. The shell that had started it in the background had ended, and stopped
  processes then got `SIGHUP`; two `sleep` processes reproduced that. Later runs were in the foreground.

## The third review

It covered every change from `d132933` to `df2a50d`, and is model-labelled too. It found no wrong answer, lost write or
broken erasure. Each of the first two defects below arose where a new change met other code.

| Defect | Evidence | State |
|---|---|---|
| A handler dropped a write of over 1,024 mutations to save memory, and with it the request to relay it | A simulation with one link cut: 1,024 mutations succeeded, and 1,025 never did | Fixed |
| The scrub passed `EIO` on like a compaction, so one unreadable sector stopped the node | A store test with failing reads | [Fixed](scrubbing.md) |
| A large write's ID shared an allocation with its mutations, so keeping only the ID freed nothing | Reading | Fixed |
| A write waits up to 7.5 s after a cut that liveness is slow to report | The auditor; then the simulation | [Fixed](relays.md#raised-timeouts-hid-a-cut-link) |
| A shard stays without a leader for up to 34 s after two voters resume from a pause | The auditor's timeline | Open |

**The slow relay.** In the failed run, one end of the cut link never reported the other as down: earlier pauses had raised its timeout. In the
simulation, with heartbeats passing both ways, a node that leads the home shard times out on its own call and on the prepare, both at 2.5 s.
Its retry then tries the followers in turn, and one is the unreachable node, now with a timeout of 5 s. A write from the other end takes two
timeouts of 2.5 s in sequence. Relaying after 500 ms without a heartbeat, whatever the raised timeout, was the proposed fix.

**The slow election.** One fault took 27 s instead of 10, with thousands of aborted writes. A first comparison suggested a regression, and
the PreVotes that no longer wait for a sync were the suspect. Both guesses were wrong:

| Build | Trials of that fault | Recoveries above 5 s |
|---|---|---|
| `d132933`, first sample | 19 | 0 |
| `d132933`, second sample | 45 | 4, of 8 to 26 s; one more waited for an operator, because three voters counted as having lost data |
| `df2a50d` | 43 | 3, of 9 to 34 s |
| `df2a50d` with PreVotes that wait | 27 | 2, of 24 and 28 s |

`status` mostly showed four verified voters and no leader. Only the two resumed voters have the whole log, and the pause scales their
election timeout up to 40 s, so one failed campaign would explain it. That is not confirmed.

These suspicions were wrong:

| Suspicion | Why not |
|---|---|
| The empty entries of a campaign hide a membership change | Raft 3.7.0 reads unstable entries from its own memory, and joint changes are explicit, so it appends none itself |
| A PreVote's answer before the sync exposes a term or vote that is then lost | It changes no durable state, and `MsgVote` still waits |
| A relay turns a logged write into "not applied" | It forwards only after `NOT_LEADER`, which precedes logging, and its own timeout is an unknown outcome |
| A relayed report arrives late, and closes an erasure epoch | A report is immutable, and counts only for its own epoch |
| A block that aliases a cursor's window, or a part that the send queues share, is overwritten | Neither large buffer is reused while it is referenced |
| A merge of some middle tables drops a point delete too early | It checks every table outside its inputs |

The new check `links` ran four times. With a limit of 15 s it passed on the build that did not relay large writes, probably because a split or
a move changed a leader. With 5 s and without those commands, it failed on that build, passed on the fix, and failed once in the default run.

## The fourth review

It covered `17920d5` to `caef04b`, and is model-labelled too. The default run on `df2a50d` had failed 1 of 69 checks of `links`, with every
answer right. The one default run on `caef04b` passed all 123, with unchanged limits. It made 44,381 writes instead of 84,757, at a load
average of about 40; the two builds were not timed alternately.

| Defect | Evidence | State |
|---|---|---|
| `CommitLoggedSplits` compares the split's term before Raft's pending output reaches the log, and commits the index afterwards | A store test delivered a conflicting append and a removal in one cycle. The split had index 17 and term 7; the replica applied index 17 of term 8. | Fixed in `54bdedf` |
| The [slow election](failover-time.md#a-campaign-that-nobody-heard) outlived its fix | 56 trials of that fault in four concurrent clusters, at a load average of up to 65: recoveries of 7.1 and 24.4 s, against 3 slow ones in 43 before | Open |
| The 10 s of a [postponed removal](skipped-splits.md) also end while a split that is known to be committed waits to be applied | Reading | Open |
| `Splits` is new applied state without a cluster version. During an upgrade, replicas at one index can encode different bytes, and an older build records no split. | Reading | Open |

The first needs figure 8 of the Raft paper. A leader of term 2 logs the split on the replica. A leader of term 3 sends another entry for
that index, which is delayed. A leader of term 4 commits the split, and later removes the replica. The append and the removal then arrive together.

The cause of the remaining slow recoveries is unknown. Only a pre-candidate repeats its PreVote, and a refusal from a higher term makes it a follower,
which would then wait for its backoff. The four runs of those trials broke no promise, and exited with 1 because they never checked `links`.

These suspicions were wrong:

| Suspicion | Why not |
|---|---|
| Two pre-candidates answer each other's PreVotes without end | Only the one with the strictly newer log repeats its request |
| A replica that ignores a removal is never removed | Every follower queries its leader periodically, and gets the removal again |
| A split is logged while a snapshot is in transit | The installation checks again, and closes the replica in the same call |

## The fifth review

It covered `54bdedf` and `4b42ab0`, and is model-labelled too. The one default run on `4b42ab0` passed with unchanged limits: 35 faults,
92,955 writes and 125 checks of `links`, at a load average of 10 to 43.

The fix of `CommitLoggedSplits` is complete. The second comparison follows `processReady`, which writes Raft's pending entries to the log,
and no append arrives between it and the commit. `TestReplacedSplitEntryIsNotCommitted` passes, and fails without the fix. The fourth
review's other three findings remain open.

The comment on the harness's `ComputeDigest` still says that a split changes the result.

## The review of seals and the new reads

This model-labelled review read seals, `export --versions`, multi-gets, scan options, the receipt search, selective erasure and the
framed connections. It found that a delayed seal change or hold release [passed a revocation](revocation.md), and that `written_after`
accepted a timestamp in the wrong unit. Two random comparisons with a model found nothing: 3,000 seeds of erasure with sparse garbage, and
300 spans read as versions, multi-gets, keys and counts, over TLS and during splits.

The auditor's first two runs failed, and the auditor was wrong. Since cutoffs have a time limit, it makes one attempt to get one, and
otherwise lets the server choose. If it then abandoned that purge, it modelled it with cutoff 0, and reported the removed rows as lost.
It now takes the cutoff from the receipt.

Three defects were injected together, to see the new checks fail. No other promise had a violation.

| Defect | Violations |
|---|---|
| The cutoff's time limit is 5 s | `cutoff-time`: 286 of 3,869 |
| A participant of a cross-shard write ignores seals | `seals`: 1,115 of 5,925 |
| Scans without values ignore `written_after` | `scan-options`: 235 of 489 |

## Changed fault tests

### After `3e81e89`

| Change | Verdict |
|---|---|
| `promotion` and `kill-all` compare the sums of the shards' hashes, row counts and byte counts, instead of each shard's ID and hash | As strict for rows, by reading. A shard's hash was already a sum over keys, values and timestamps, `Verify` covers each key once, and each shard's replicas must still agree. The comparison no longer requires the same shards, so it would miss a split that a restart undid with all rows intact. Neither scenario requests a split, and a split by size is no defect. |

### After `d132933`

| Change | Verdict |
|---|---|
| A stalled framed client must lose its slot, where the test required that it keeps it | It follows the new behavior. |
| The tests of decoding a batch use the new decoder | The fuzz test skips no size, which is stricter. The test of many requests no longer asserted that 4,096 are decoded at a time, which was **weaker**. Restored, and as strict: it counts what `admitRequests` leaves undecoded. |
| Every simulation seed also scrubs | Stricter. |

### After `0517afa`

| Change | Verdict |
|---|---|
| The simulation's leading shard came from a `Resolve` instead of reads in the future | **Weaker.** A build that does not stamp a `Resolve` above its commit then had no leading shard: 23 of 1,000 seeds failed before, and none after. Restored with a read: 21. |
| The simulation stopped duplicating forwarded writes, and checks every refusal | Stricter for refusals, **weaker** for duplicates of unacknowledged writes. Half of the duplicating faults now do each. |
| `promotion` repeats an interrupted setup up to five times | The short form is stricter, because it asserts its backlog again. The full form was **weaker**: an election before the kill had failed it. Restored to one attempt; the short form reports its repetitions. |
| `promotion` waits 11 s before its setup, and a purge that ends before the kill interrupts the setup | As strict. Limits and assertions are unchanged, and an interruption fails the full form. |
| Store and simulation tests use random values | As strict. Zeros would no longer fill the log. |
| Erasure searches, now that entries are compressed | As strict in `erasure`, which searches two inner parts of random values and first requires them to be found. Stricter in the simulation, which exempts no late value: with retries logged again, 2 of 1,000 seeds fail. The auditor was blind to compression, as above. |
| The largest writes have their full size under the race detector | As strict as before the weakening. |
| Short scenarios limit their concurrency only under the race detector or on under five cores; `status` is not polled; `erasure` keeps its load; `corrupt-table` keeps its rate | As strict as before the weakening, except in those two environments. |
| `checkpoint` crashes at each call stack, also of a snapshot installation, and at each step of a purge | Stricter. |
| A node that cannot start after corruption fails the simulation | Stricter; its disk was replaced before. |
| The test of an old copy on its former machine restarts the peers, also with a recovery election | Stricter. |
| The pacer's model test settles for 20 s instead of 12, with other bounds | No fault test. It follows the rarer probes. |

### Before

| Change | Verdict |
|---|---|
| `cross_shard.txt`: a read on the home shard at 12 returns rows while the write is undecided | As strict. The commit is a later entry of the same log. The script still refuses the participant's keys, and repeats the read at 12 after the commit with the same row. |
| `erasure`: a GC hold covers the final comparison of the load, and the held read uses the current time | Every assertion and limit is kept, and the hold is released before the next step. The steps with a hold, a stopped node and a destroyed disk now run without load, which is less coverage; the auditor searches files under load and faults. |
| Scripted scenarios: 10 seeds became 8, and two timeouts grew | Weaker, and not needed. Restored. |
| `TestLogOutlastsASlowSnapshot` slows the receiver instead of the sender | As strict: it fails without the fix that it guards. |
| The simulation does not search the log for values that a late retry may have logged | Weaker than the promise. [Since removed](late-copies-and-erasure.md). |
| `overlap` takes 2,000 samples instead of 5,000 | The limit is unchanged. |
| The short forms of `promotion` and the disk scenarios only report their backlog, and keep 4 calls in flight; `status` is polled for its explanation | The full forms are as strict. The short forms, which `go test` runs, are weaker: `promotion` can pass without a backlog. |

## How each promise is checked

| [Promise](../docs/internals/audit.md#promises) | Check |
|---|---|
| `rule` | Each read equals the model in keys, values and timestamps. Purges use a put's timestamp, or one less, as cutoff, and are read at the cutoff, just before the commit and at it. Writes vary their home shard. One in 20 is abandoned; a marker row in it tells whether it applied. |
| `replicas` | Earlier reads are repeated on each replica until the history ends. Four scans of each tenant recur, and some must come from the page cache. At the end, every voter is read whole, and `verify` passes. |
| `freshness` | Its timestamp is at least that of each write acknowledged, or read, before it began |
| `write-order` | Each commit timestamp exceeds those acknowledged earlier on its keys |
| `cutoff` | Against the record, for cutoffs from `GetTimestamp` and for those that the server fixes after a seal |
| `cutoff-time` | The result of `GetTimestamp` is below the commit timestamp of every write that was sent after that limit. The answer to a second request in its batch bounds the arrival. |
| `seals` | Spans are purged with a seal while writers put their keys. They are then unsealed and written again. |
| `scan-options` | Recorded scans are repeated at their timestamps with these options |
| `retries` | One write in 20 is also sent concurrently, and again up to 15 s later. An expired ID and a reused sequence are refused. |
| `preconditions` | A success matches the model there. A failure reports another version, which was not outdated. |
| `names` | Repeated with a new request ID, and with a later cutoff or `requires_claim` |
| `receipts` | `ListPurges` has each acknowledged purge, with its cutoff and commit timestamp |
| `erasure` | The data directories are searched: they hold the values before, and not after. Two thirds of the values are compressible, and every Zstandard frame is decoded. The deadline is checked after the faults. |
| `import` | `put`, `export`, `delete-range`, `import` and `scan` in sequence |
| `limits` | Eleven invalid writes; reads ever further ahead; the threshold of each `BELOW_GC_THRESHOLD` |
| `recovery` | Within a minute, the cluster tolerates two failures again. Every retried write gets an answer, and no node exits by itself. |
| `links` | Each of the two receives writes of 2 and of 2,000 mutations on both shards, and must acknowledge each within 5 s |
| `sessions` | Each answer to a session is a set of spans at a timestamp. The model gives each key's last change at that timestamp, and no later session read of the key may be below it. The checker sees no token. |
| `snapshots` | After each move, the new replica is read whole, now and at a timestamp from up to 10 s before the move |
| `leaders` | Each node's own list of leaderships, twice a second; that of a drained node every 20 ms for 3 s |
| `overload` | Each write of a burst has a marker row. No read may return a row of a refused one, and the rule covers the others. |
