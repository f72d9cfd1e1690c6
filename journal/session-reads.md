# Session reads

## Problem

A latest read takes four hops and waits for three particular machines: the leader and its two neighbors. On 120 shared machines that was 4.0 / 2.7 times
an echo's p50 / p99. [A linearizable read in one round trip](quorum-reads.md) cost a third more CPU. A page without any confirmation took 4-5 / 14-20 ms
instead of 9-10 / 34-38, but that prototype sent no token, and the checker found stale reads in each of its runs. Most pages of a chat need less than
linearizability: a user must see its own messages, and a page must not go back.

## Design

**A session read is a read at a timestamp that the replica chooses.** Such reads already agree on every replica, so the new argument is short: the
timestamp is at least the token's, and the token is at least everything that the session has received of those keys.

| Part | Rule |
|---|---|
| Token | A step function from keys to timestamps, with the cluster's ID. No operation lowers it. Above 2,048 segments, or 3,800 characters when it is passed on, the older half of its timestamps rises to their median. |
| Replica | It takes its highest applied timestamp, or one just below an overlapping prepared write. If that is below the token, it waits, and a follower asks its leader at once. |
| Refusal | Without a leader for 2 s, without an answer from it for 2 s, without a live quorum, or with a lag of 1 s. No guarantee depends on this. |
| Choice of replica | The leader if it is in the zone, if there is no zone, or if the token is under 400 ms old. Otherwise one fixed voter of the zone, so that few replicas cache the rows. |
| Hedge | After a delay that adapts to a quantile, within a budget. The Go client does that itself, and a node does it for every other caller, with the same code. |
| Permission | `session-read`. The roles count its revocations, and `WaitForRoles` asks every node while some are unconfirmed. |

### Options

| Question | Chosen | Rejected |
|---|---|---|
| What a token is keyed by | Keys. Splits and merges then need no rule, because timestamps increase across both. | Shard and log index: both end with a merge, and callers without routes cannot name them. One timestamp: every read of an idle shard would log an entry. |
| Who keeps the token | The clients, in three short implementations | Nodes could return an opaque one. Concurrent calls must still merge theirs, and each request would carry kilobytes. |
| A leader that lacks the token's timestamp | It logs an empty entry at its clock, which also serves the next reads. Only a coarsened token, a feed or a read of several shards causes that. | A latest read instead needs no entry, but an idle shard would then never become fast again. |
| A token's timestamp that is logged, but not known to be committed | The follower asks its leader. | Taking the token as proof of the commit: a coarsened timestamp proves nothing, and an overwritten entry can have the same one. |
| A prepared write above the token | Read below it, by at most 1 s. | Always waiting makes every reader of a key wait for another shard. |
| Where the first attempt goes without a zone | The leader, which has every timestamp, an indexed write buffer and cached pages | A random replica would multiply the caches by five. |
| Which revocations need every node | Those that take `read` or `session-read` from a user who has the latter | All of them, [as long ago](revocation.md#shards-log-the-version): among 1,000 machines one is nearly always down. |

### What the first design missed

- **A failed precondition reveals a purge.** An edit fails because its message is gone, and the error had no timestamp for an absent key. It now has `read_timestamp`.
  A node of 0.13.0 sends none, so followers answer only from cluster version 7. Nothing else needs that gate: an old node ignores the field, and makes a latest read.
  The stored result of a retried purge [still lacked it](bugs/stored-precondition-lacks-read-timestamp.md).
- **The role `admin` must lack the permission.** Otherwise every removal of an administrator would need every node.
- **A follower waited for its 50 ms tick** after a write that crosses shards. It asked its leader once, before the resolution had arrived there, and the leader
  announced no later commit. A scripted test measured 51 ms. The leader now announces the resolutions that follow such a request, and the test requires 25 ms.
- **A follower's refusal was treated as an outage.** Below cluster version 7, a client with a zone had a read p99 of 287 ms, because each retry took a backoff
  and a part of the shard's retry budget. The leader is now asked at once, and the same run had 7 ms.
- **A restore replaces the roles,** and with them the counts. It now keeps the target's counts, and counts itself if the target had granted the permission.
- **A hedge must not cancel a read of several shards,** because other reads share its floor poll.
- **The start of a feed raises the token.** A session read after it could otherwise precede the start, and miss the changes in between.

## Checks

`go test ./internal/session` has two exhaustive models.

| Model | Bounds | States | Broken variants that fail |
|---|---|---|---|
| Reads | Two keys, five steps of the shards and two of the session, and the production token with 1, 2 and 2,048 segments. Any state that a shard has ever had may answer. | 333,000 | 17 of 17 |
| Revocation | Two revocations, two concurrent waits, two nodes that join, restart on old disks, leave or are destroyed | 73,000 | 7 of 7 |

The first takes the order of timestamps across splits and merges as given, and has no split during a prepared write. The simulation covers both.

The checker derives what a session has received from its calls' results, and never sees a token. In `workload run` it skips a session read that is over 9 s old, like any read
below its pruned history. Every ordinary seed makes about ten session reads, mostly right after a result, on a random replica, with tokens of 1 to 8 segments.

| Injected bug | Failing seeds of 400 |
|---|---|
| A replica ignores the token | 163 |
| Coarsening lowers timestamps | 134 |
| A read, a failed precondition, a feed event or a receipt raises no token | 20, 12, 7 and 1 |
| A revocation asks no node | 3 |
| A receipt raises the token to its cutoff | 0. Most replicas have a purge before its receipt is stored. The model and the clients' tests cover it. |

## Interactions

Tests without a package are in `internal/simulation`. "Seeds" means that the ordinary seeds make session reads during it.

| Feature | Interaction | Test |
|---|---|---|
| Splits | A parent that has not applied the split is below every timestamp of its children. Once it has, it refuses their keys. | Model; seeds |
| Merges | A frozen shard answers nothing, and never reaches the merge's timestamp. | Model; seeds |
| Moves | A removed replica has a prefix of the log. An idle one queries its leader when it is read, and so learns of its removal. | `TestEachReplicaAnswersASessionReadWithoutItsPeers`; seeds |
| Cross-shard writes | A read at or above a prepared part waits for it. | Model; `TestFollowerFetchesTheSessionsWriteWithoutWaitingForATick` |
| Purges and cutoffs | The token rises to the commit, not the cutoff. A returned row is committed, so a later default cutoff covers it. | Model; seeds |
| Erasure | `erased` waits for every node that holds the row. A read never steps below the read threshold. | Model |
| Holds | None: a session read is never below the history. | |
| Seals | None: a sealed purge is a write. `SEALED` raises no token, so a read may still show the rows of that purge. | |
| Loads and undo | `Load` raises its keys. `RestoreSpan` returns no timestamp, and raises nothing. A loaded row is visible from its commit on, like any other. | Seeds, for the rows only |
| Feeds | Events and resolved timestamps raise the token. | Seeds; `client.TestEachResultRaisesItsSession` |
| Backups and restores | The new cluster has another ID. A replica refuses reads while it restores. | Model; `TestSessionReadRefusesTheTokenOfAnotherCluster`; `security.TestReplacingRolesRevokesTheirSessionReads` |
| Recovery | The successor has another ID. Its processes are new, and read the roles first. | Seeds |
| Old disks | They hold a prefix, and answer only once verified. | Both models; seeds |
| Full disks | Applied state stays readable. A follower that refuses entries lags, and then refuses reads. | Seeds |
| Roles | See above. A read is checked again after it has run. | Model; `TestRevocationOfSessionReadsNeedsEveryNodeThatIsNotDestroyed`, `TestSessionReadInProgressObeysARevocation` |
| Mixed releases | A latest read. The permission cannot be granted. | Seeds with an upgrade |
| Elections | Followers answer throughout. | `TestFollowersAnswerSessionReadsThroughoutAnElection` |
| Rate limits and admission | A hedge counts as a second read. | |

It replaces no mechanism: the default read is unchanged.

## Limits

- A revocation cannot reach a paused process whose data directory was copied and started elsewhere: the copy answers for the node. After it resumes, the original
  can serve rows from before the revocation until it finds that it has no leader. A crashed process cannot be told from it without a timeout.
- Staleness has no bound that holds under every fault. A process that resumes from a pause can answer before it notices its lost leader.
- A follower's reads do not count towards the split of a hot shard.
- The Python and TypeScript clients do not hedge past a slow endpoint. They leave it after 4 s, as for any call.

## Measurements

Latencies are p50 / p99 in ms. No run had a violation or a failed call.

### Separate machines

The question: does a session read reach 1.5 / 1.0 times the echo, what does it cost, and which share of hedges is best? `measure fleet-rate --time-table --shapes sessions`
ran on 21 four-core servers with 8 shards each and 20 generators, for 12 s per run (15 s in the first). Cells are the median generator's.
**Each variant of the session read has one run,** not three: the first attempts failed, because `--skip-cpu` hid the database's sessions from the generator.
The hosts were noisy, and the echo's p99 was higher in those runs, which flatters their second multiple.

| Read | Latency | Echo | In echoes | Write | Server CPU per call, µs |
|---|---|---|---|---|---|
| Latest | 8.7 / 27.0 | 1.96 / 12.2 | 4.4 / 2.2 | 13.1 / 36.6 | 72.6 |
| Latest, again | 8.8 / 28.0 | 1.94 / 12.5 | 4.6 / 2.2 | 14.1 / 36.9 | 77.3 |
| **Session, 5% hedged (the default)** | **6.0 / 15.7** | 2.25 / 24.9 | **2.7 / 0.63** | 14.1 / 42.5 | 75.9 |
| Session, 15% hedged | 6.0 / 13.5 | 2.24 / 26.2 | 2.7 / 0.52 | 14.0 / 33.0 | 83.2 |
| Session, 5%, from the generator's zone | 5.3 / 14.5 | 1.94 / 18.1 | 2.7 / 0.80 | 12.9 / 39.2 | 79.5 |

**The p99 target is met in these runs, and the p50 target is missed.** Against the latest reads' echo, the p99 would be 1.1 to 1.3 echoes. Three times as many hedges gained
2 ms of p99 for 10% more CPU, so the share stays 5%. The zones have no delay between them here, so that row shows only the cost of reading from followers.

What stands in the way of the median: 3.8 ms separate it from the echo, and only 0.6 of them lie in the servers' stages. Most of that is `read_queue`, the wait behind the other reads of a tick.
A leader here has 6,000 to 13,000 requests per second, and reads its clients every 2 to 3 ms, so a read waits 1 to 1.5 ms on average before its first stage. The rest was not measured: the generator's delay,
and a page of 10 KB instead of an echo. The target leaves 1.1 ms, so it needs a node that reads its clients at once, which [costs far more CPU](pacing.md). The ticks were shortened after these runs.

### One quiet machine

`fleet-rate` with 20 nodes on 32 cores, in three alternating rounds of 10 s:

| Read | Latency | Server CPU per call, µs |
|---|---|---|
| Latest, before this change | 4.54 / 11.0, 4.67 / 10.0, 4.67 / 10.0 | 74.3, 75.3, 74.9 |
| Latest, after it | 4.89 / 10.2, 4.54 / 10.8, 4.51 / 9.5 | 78.0, 72.0, 71.9 |
| Session | 2.19 / 8.3, 2.24 / 5.6, 2.19 / 6.7 | 76.1, 70.9, 73.6 |

The default read is no slower. A wrong guess: session reads would save CPU. One confirmation already serves all reads of a tick, and the hedges probably cost what the confirmations did.
These session runs had 2, 16 and 15 leadership transfers, and the others none. That was not traced.

### Pauses

Five local nodes on three cores, at 5,000 rows/s, with one node stopped for 250 ms every 2.25 s. One run of 20 s each, on a busy machine:

| Read | p50 | p99 | p99.9 |
|---|---|---|---|
| Latest | 1.3 | 161 | 254 |
| 200 sessions | 0.7 | 6.1 | 11 |
| 200 sessions, from one zone | 0.7 | 5.7 | 11 |
| One session for all calls, from one zone | 0.7 | 9.9 | 143 |

One busy session is slower in the tail. Its token is always recent, so a hedge more often has to wait for the paused leader.
