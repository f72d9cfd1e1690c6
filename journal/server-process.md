# The server process: one port, formation, status

## One port

A node serves peers, gRPC and HTTP. A second port for HTTP needs a default, and `listen + 1` collides as
soon as nodes on one machine take consecutive ports. So one port serves all three: the first byte selects
the peer protocol; then ALPN, or the HTTP/2 preface without TLS, selects gRPC. Browsers and Prometheus
offer HTTP/1.1 and gRPC does not, so the server prefers HTTP/1.1. Serving gRPC through `net/http` would
have been less code, but replaces grpc-go's own transport on the hottest path; it was not measured.
The cost: an HTTP client that insists on HTTP/2 reaches gRPC and gets an error.

## Formation without an init command

Every node gets the same `--join`. The first five addresses found the cluster only when all five are empty
and agree on the list, so no partition or single emptied disk creates a second cluster.

- Wrong first design: a new node stored its token at once. A disk image taken while it waited could later
  claim a founder's identity without its data. The token is now stored only on joining or founding. The
  price: a founder that restarts in the moment between the founding and its next poll joins as a new
  node, and the absent founder is repaired like any dead node.
- A cluster whose addresses had all changed could not find itself, because nodes remember addresses.
  A restarted node now probes `--join`. The first fix passed the result to `SetAddress` and failed
  intermittently (once in three runs), since the directory sets its stored, outdated addresses again. The
  result now counts as announced by the peer itself.

## Status asks every node

The directory's periodic reports are cheaper, but they are seconds old and end with its quorum, which is
when an operator needs them. `status` therefore asks each node for its replicas and derives the rest. Its
first version listed one line per shard: one dead node filled the screen with the same reason, in the
console too. Shards are now grouped by reason.

## Bugs that following the manual found

- `--written-before` subtracted from the default cutoff. That is the highest logged timestamp, which stands
  still on an idle shard, so expired rows survived there. It now counts back from the earlier of the
  caller's and a node's clock.
- `verify` reported a replica as unread if it ran within 100 ms of that node's restart, before the peers'
  heartbeats had noticed it. It now retries during its first two seconds.

## Printing scans

Printing 1,587,875 binary rows as a table took 18.2 s of the command's CPU time. Quoting by a byte table and
padding only the key column, in place of `strconv.Quote` and `text/tabwriter`, brought it to 10.0 s. Half of
the rest was garbage collection of a heap that holds one page; a GC percentage of 1,000 gave 5.8 s. JSON went
from 21.6 s to 18.4 s and then 10.9 s. These are single runs on a shared machine.

## Bounded memory for slow clients

A read's size is unknown when it is admitted, so a budget on requests does not bound responses: 500 gets of
a 1 MiB value are 10 KB of requests. Releasing a request's budget only after its response is sent would let
one stalled client block the node. Instead, a read result that finds the response budget full is replaced by
`OVERLOADED`, which is safe for reads, and each stream may always queue one response.

## A hang at startup under two runtime traces

With `GODEBUG=gctrace=1,scavtrace=1`, 7 of about 650 starts hung. I suspected the call that sets every thread's timer slack. A debugger
showed a deadlock inside Go 1.26: the scavenger's trace holds the heap's lock and waits for the print lock, while the collector's
trace holds the print lock and grows its stack. None of 1,200 starts hung without the traces, and none of 800 with `gctrace` alone.
