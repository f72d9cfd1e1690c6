# The client's batching, failover and memory

Figures are from a 32-core virtual machine that was shared with other work; compare them only within a row.

## Batching

Each node has one stream. A caller encodes its request, appends it to the node's pending list and
returns; one goroutine sends whatever has accumulated. The fields that differ between attempts (tag,
request ID, cutoff) form a second small message, which protobuf merges with the first, so a retry
encodes nothing again and the caller's buffers are free at once.

A fixed sleep of 0.5, 1 or 2 ms after each send changed nothing at 100,000 rows/s: 14,500 to 14,900
rows/s per core in seven of eight runs, with and without it. The nodes were busy enough to batch by
themselves. The client now waits only when a node asks it to.

## Failover without pings

The first plan was to ping each node and resend its calls after 400 ms of silence. It has two faults. A
leader that is cut off from its peers, or whose disk is stalled, still answers pings. And a leader that
is merely overloaded would get every call twice. Instead, an attempt that is 150 ms old makes the client
ask *other* replicas who leads, and it is resent only if that has changed. At 48,000 rows/s, with data in
memory files, the longest write was 52 to 67 ms after a leader kill, and 471 to 791 ms after a partition,
of which 500 ms is the failure detector.

## Garbage from pages

At 100,000 rows/s the write and read p99 were equal, and far above the nodes' own. The cause was the
generator: 50,000 pages per second of 13 KB each made it collect garbage 12 times a second, and each
mark phase held its threads for 25 to 45 ms. Reusing the receive buffer and lending the rows to the
callback (`BorrowsRows`), in three alternating pairs of 4 s runs:

| | Collections | Generator CPU |
|---|---|---|
| Before | 62, 62, 51 | 21.3, 21.5, 18.2 s |
| After | 22, 21, 21 | 14.2, 13.0, 13.1 s |

Borrowing is not the default, because a row that changes after its callback is a wrong answer.

## Large writes never finished

A 16 MiB write across shards failed after 30 s on a loaded machine. The coordinator repeated a 12 MiB
prepare after 600 ms and aborted after 3 s, and the client repeated the whole write after 3 s, so each
attempt slowed the next. All three timeouts now grow by 1 s per MiB.

## Overload

With 200,000 pending calls, two things in the client lowered throughput to 60% of the peak:

- The monitor walked a map of the pending calls under each connection's mutex for 46% of the time, mostly
  in cache misses, and blocked both senders and receivers. Tags are consecutive, so a slice replaced both
  the map and the send queue; the walk now releases the mutex every 256 calls.
- Attempts that had waited 3 s behind others were sent again. The short timeout now applies only to a
  node that is silent.

## The backlog of an outage

On two-core machines at 8,000 rows/s, a 15 s outage of all nodes was followed by about 300 rows/s until
the load ended. Three decisions combined. A call older than 1 s without a reachable leader was forwarded,
so the whole backlog moved into the coordinators, which admitted 65,536 requests each. They repeated any
attempt after 600 ms, so one read ran 17 times. And every waiting call retried on its own timer, so the
retry rate grew with the backlog and delayed the elections.

Now a call is forwarded only when a follower names a leader that the client cannot reach. The client
retries 8 waiting calls per route every 20 ms, and 4 more for each success. A coordinator admits 4,096
requests, spaces its retries to about 5,000 per second, and waits 2.5 s for a peer whose failure it would
detect anyway. The `outage` scenario, one run of each on 6 cores:

| | Drain time | Forwarded requests per call | Reads executed per read | Calls refused |
|---|---|---|---|---|
| Before | 9.8 s | 0.39 | 4.2 | 75,920 |
| After | 3.4 s | below 0.01 | 1.06 | 8,275 |

## Retries that starved reads

While 25 shards had no quorum, a read on a healthy shard failed for two minutes. The likely cause, which a
simulated test reproduces: a purge over both shards is prepared on the healthy one, waits 3 s for the
other, aborts and is retried at once, so some prepared write always covers the key. After one such timeout
the home's node now aborts at once every write that needs that shard, until a probe finds a leader there.

## Long scans

Pages that straddled a shard boundary passed through a coordinator, and their rows crossed the peer
connections that also carry Raft. The scanner now clips each later page to one shard, asks for 1 MiB in
place of 1,000 rows, and reads one page ahead. The unary `Scan` passes the encoded rows through without
decoding them. Together, with one caller:

| Scan | Before | After |
|---|---|---|
| 10,000 rows, Go client | 18.8 ms | 10.5 ms |
| 10,000 rows, unary | 29.6 ms | 23.5 ms |

## A wrong guess

Commands seemed to take 100 ms, which matched the client's delay between endpoints. It was the
benchmark's own executable, which generated 8 MB of random text at startup. The real command took 31 ms,
of which 21 ms is the start of the process.
