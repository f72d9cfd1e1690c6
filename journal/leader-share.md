# Leadership by capacity and latency

[One controller](leadership-controller.md) has replaced the shares.

## Problem

A node was either healthy or [degraded](degraded-nodes.md), and all healthy nodes got equally many requests.

- The limit was three times the third-worst peer plus 20 ms. On 120 machines, twelve that lost over 30% of their time served 9% of the calls.
  A node with 3% packet loss kept leading.
- Any node that had been down got no leadership for 10 s. A rolling restart therefore ended with all leaders on one or two nodes, and writes waited
  1.8 to 2.3 s. After two of five nodes returned, latency stayed high for up to 29 s.
- A node that was saturated by inherited leaderships was demoted, which saturated the rest.

## Design

The balancer equalizes load divided by capacity times **leader share**. Slowness, probation, a drain and the directory's dedicated leader are all
a low capacity now. Loads and shares travel in the heartbeats; through the directory they were up to 2 s old.

Replicas follow only the capacity, which is a core count. A measured rate would vary with the load and the host, and each variation would copy data.
The bound of eight cores, and the weights of rows and bytes, are estimates that no measurement has checked.

## What each part does

In virtual time, five one-core nodes are 70% busy with 4,000 puts/s on 30 shards. The model charges CPU time for leading and applying, but not for a catch-up or for forwarding.

| Part | Without it | With it |
|---|---|---|
| A node keeps the last mean load while a new directory leader has none | After two failures, the others led 5, 11 and 14 shards for 4 s | Even after 0.6 s |
| A node that reaches all peers need not wait for the 2 s that confirm a link | First transfer 2.3 s after a partition | 0.4 s |
| Only runs with a feasible transfer count towards its delay | Sampling noise moved 2 of 10 leaderships in 20 s | At most one |

## Results

In that model, with three seeds each:

| Case | Result |
|---|---|
| Rolling restart | Longest write 34 to 48 ms |
| A node is killed; paused or cut off | 29 to 53 ms; 354 to 414 ms |
| Two nodes are killed or paused | 75 to 481 ms |
| One is paused and another cut off | 485 to **603 ms**, against a target of 600. Only the two neighbors of a failed node inherit its backlog. No test asserts this case under load. |
| The clients lose one link | 732 to 808 ms |
| p99 from 3 s after two nodes return | 19 to 21 ms, as before the failure |
| Half of the CPU, or 3% loss | Under 1% of the calls from 10 to 30 s |

Real processes ran only on an overloaded host, at 10,000 rows/s. A node with 3% loss led nothing after 14 s. One that was stopped for half of the time
kept leading in its single run, in which the normal write p99 was 36 ms. Rolling restarts delayed writes by up to 180 ms in the quieter runs. One cause was the
Go client's reconnect backoff, which a new route now ends. With that change they took 104 to 177 ms, in a run whose longest write without a fault was 72 ms.

## Noisy hosts

On [120 machines](fleet-of-0.8.0.md), leaderships moved 14 to 35 times per second, and a machine that lost 59% of its time kept a full share.
A model shows both. Each node is paused for a log-normal part of the time, with a median of 6%, which changes over about 10 s.
It assumes that the guest counts stolen time as the process's CPU time; that was not checked on the fleet.

**The starved node excused itself.** Its loop delay is ignored while it has more than its part of the requests and of the CPU usage. Stolen time gave it the second,
and any peer without a share gave every other node the first. It kept its share in 20 of 20 seeds. The excuse now ends once five peers carry 80% of its request rate,
and the share is zero within 10 s in all 20. Clusters of five nodes behave as before.

**The transfers follow real changes of the hosts.** Eighteen whole nodes with 720 shards made 8 to 11 per second in four seeds, and 1 to 2 in the intervals in which no share changed.
`TestSharesAvoidTheWorstOfNoisyHosts` compares the rules, with 18 monitors, three seeds and 120 s each:

| Rule | Change of a share per minute | Mean share | Leadership on nodes that lose over 30% |
|---|---|---|---|
| Release 0.8.0 | 0.67 | 0.81 | 3.2% |
| **Without the false excuse (kept)** | 0.90 | 0.71 | 1.6% |
| That, and [shedding waits](../experiments/delayed-shedding/README.md) for 1 s at twice the limit, or longer below | 0.70 | 0.78 | 2.2% |
| For 4 s | 0.50 | 0.80 | 2.7% |
| For 8 s | 0.48 | 0.82 | 3.1% |

No delay makes them settle, and each leaves more calls on slow machines. A transfer pauses one shard's writes for a few round trips. At an estimated 20 ms,
35 per second pause 0.008% of 9,000 shards, which is far less than the last column. So **leaderships still move on such hosts, about a third more than before.**

## Wrong guesses

- **Equal nodes at 70% have similar loop delays.** One fell to a share of 0.46 without a fault. A node's loop delay is now ignored while it has
  more than its part of the requests and of the CPU usage. Either condition alone would excuse a slow node: a stopped one with a hot shard, or one with a slow processor.
- **The median suits every latency.** An idle disk has none, and a fast one often reports none, so disks keep the third-highest value.
- **A node without leaderships shows whether it has recovered.** With half of its CPU, it was within the limit of its loaded peers, and led again after 20 s.
  It must now come within 1.25 times their latency.
- **A first failure needs no probation.** That holds for a crash or an outage. A node that stalls for a second tends to do so again.
- **Transfers 25 ms after an election would spread the backlog.** The longest write of 12 seeds stayed at 530 ms after a kill and a pause, so they begin after 250 ms.
- The first CPU model blocked the loop for its whole backlog. Three nodes at 93% then waited for each other in turn, and writes took up to 10 s.
  The model now delays a cycle by one time slice at most, because real applies and reads run on workers.

## Rejected without a trial

- Heartbeat round trips as the measure of loss: a connection with steady traffic repairs a loss within milliseconds. The kernel's retransmission counts are exact.
- Replacing a mildly slow node. It still votes and stores well, so only the old limit of 20 ms starts the repair delay.
- Changing the rules for a stalled disk or link. They detect failures within 350 ms, which an estimate over seconds cannot.
