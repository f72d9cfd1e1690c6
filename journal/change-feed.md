# The directory's change feed

## Problem

Every node needs every descriptor, also after a restart without the directory. The cost must not grow
with idle shards, and one leader serves up to 1,000 nodes.

## Choice

Each node polls with its report, and gets the records after its sequence number. Pushing would need
state and retries for each node; a tree of relays would need its own repair. Neither was built. Sizes,
rates and leaders are sent on change and kept in memory only. With 390 shards, an idle node sends
10.3 KB/s at both 40 and 120 nodes, nearly all of it heartbeats.

## What failed at 1,000 processes on one machine

| Attempt | Result |
|---|---|
| Answer each report at once, 2,048 records a page | 22 directory leaders in a minute. The pre-split reached 1,149 of 9,000 shards. |
| Queue the replies under a budget, and page the leader hints | 13 leaders in two minutes, 8,112 shards. A founder that had used 4 s of CPU had been paused for 22 s, so the machine itself was starving the nodes. |
| The same, with the founders at high priority | Load average 2,000, and 36,000 log syncs over 500 ms on the shared disk. Stopped. |

The last attempt's profile put three quarters of the feed's time in sizing and encoding each record for
each node, so the service now keeps them encoded. The nodes also save routes a quarter as often. The
result was checked in virtual time only: 30 s, one leader, 10.9 million records sent. That shows the
pacing and the logic, and nothing about CPU time.

## Idle cost

An idle node with 375 replicas used 5% of a core, nearly all in wake-ups for heartbeats. A new poller
and heartbeats aligned to the wall clock gave 2.2%. A longer heartbeat interval gained little (125 ms:
2.0%; 250 ms: 1.8%), and was dropped. Idle followers' checks of their leaders were the next source of
wake-ups; with one a minute in place of three, `fleet` measured 1.7%.
