# Trial of counter groups, session reads, admission and primaries

A model tester that wrote none of the code ran 5 to 10 nodes as processes, each in its own network namespace, on one machine that other work kept busy.
Each timing is a single run, so only large differences mean anything. It found no wrong answer, but [one regression](bugs/window-collapse.md) and [one wrong exit code](bugs/predecessor-token-exit-code.md). Both are fixed.

## Method

Every write also put a marker row, whose timestamp settled its outcome afterwards. The checker rebuilt each key's history from the markers, and compared every read with it,
including a read at each commit timestamp. The writes were contended adds from several home shards, nonces, puts of two keys, point deletes and purges, with timeouts from 1 ms to 4 s.
Each session passed its token to another client for every call, or sent it to a random node.

Two thirds of the faults aimed at the leader of a home shard or a counter, while shards split, merged and moved. Reads of future timestamps put shards up to 450 ms ahead of each other.
To show that the checker can fail, one build had two bugs: a group ignored changes between its adds, and a replica ignored the token. In 25 s it found 243 wrong rows and 4,437 reads older than their session.

## What held

| Mechanism | Attack | Result |
|---|---|---|
| [Counter groups](counter-groups.md), and a `Decide` in its write's batch | Kills, pauses, one-way links, packet loss, old disks, restarts and reboots of all nodes | In over 1.5 million writes, no partial write, lost or doubled add, or wrong order against a cutoff |
| Mixed releases | Random restarts into either release; rolling upgrades that were finalized during faults; the Go client of 0.13.0 in an overload | The same |
| [Session reads](session-reads.md) | The same faults | No read older than its session's writes, reads or failed preconditions |
| Tokens | 17 kinds of result that show a purge in Python, 13 in TypeScript and 7 on the command line | Each raised the token to the commit. |
| Token files | Truncated, doubled, 10 MB, with a byte order mark, or with impossible timestamps | Each was refused with its cause. A read of several shards is a latest read, and ignores a timestamp in the future. |
| Revocation | Seven kinds of removal while a node was paused | Each failed, as did its repetition and `role wait`. After the node resumed, all nodes refused the read. |
| | 124 revocations with up to four cut links of a node, or followed by its restart on an older disk | None of the 81 that succeeded left a read possible. All 43 with an isolated node failed. |
| Recovery | A successor that had lost the session's last write | An open Python session, its token and a token file were each refused. |
| [Admission](admission.md) | 6,000 callers with short timeouts on two cores, with faults | No write that was reported as unapplied had applied. No request remained queued or active. |
| Clients and nodes built with `-race` | 40 s of that load with faults | No report |

With 80,000 callers on five nodes that shared one core, a light client's write had a p99 of 280 ms, against 444 in 0.13.0. Two of its 561 purges got `CUTOFF_TIMEOUT`, against 10 of 569; the target is none.
That client shared its process with the 80,000 callers. No document of 0.13.0 promised an order of a stream's requests, so the fair queues break no promise.

In ten nodes with 14,000 writes/s, the primaries did not change without a fault. These are the longest calls when the node with the most leaderships failed; none failed.

| Killed | Paused | Cut off | Cut off from half of its peers |
|---|---|---|---|
| 153 ms | 346 ms | 425 ms | 348 ms |

Three pauses of successive primaries, ten seconds apart, each cost about 370 ms. Shortly after the whole machine had stalled for 10 s, a pause cost 3.7 s, probably because every node had raised its timeout.

## What broke

The windows of admission fell to their minimum when a request's round trips exceeded the target delay, and the cores were busy for any reason. Tests on loopback addresses cannot show that.
Reading the formula suggested it, and a proxy that delays each connection confirmed it.

| 50 ms round trips, 12,000 callers, a busy neighbor on each core | Writes/s | Short scans without a limit that failed before the load |
|---|---|---|
| 0.13.0 | 92,000 | 0 |
| Target of 40 ms | 9,900 | 28% |
| With the base delay | 86,000 | 0 |

If the round trip instead rises from 2 to 52 ms during that load, the base delay lags: 71,000 writes/s against 95,000, and no scan failed.

## Changed tests

The simulation had credited a named write's result to its first client's session, even if another client's run got it. Crediting each run is right, but that change also dropped the failed preconditions of named writes.
One that finds a row now counts again: 65 times in 600 seeds, which pass. One that finds its key absent still does not.

The tests of streams no longer refuse requests by delay. Without that refusal in the product, `TestOverloadSlowsOnlyTheTenantThatCausesIt` fails, so it remains tested.

## Limits

- A session read was 5.5 s stale just after a node had resumed from a pause of that length, and up to 12 s in the slow build with `-race`. Only the session's own results bound that.
- `--session` replaces a symbolic link by a file.
- 64 callers that each wait for their write once reached 56% of 0.13.0's rate. Eight other runs, with 16 to 256 callers, reached 83% to 102%. A pacer that has measured a low rate may keep its long ticks for 8 s; that is a guess.
- Not tried: slow disks, clocks that differ, stolen time and so the primaries' reserve, and sessions across a restore.
