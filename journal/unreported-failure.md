# One unreported failure in a run without faults

One run of `fleet-rate` at `a886ffa1`, on 20 local nodes with 24 generators, had either one failed call or one violation. Its report was not kept, and twelve further runs had neither.

**It was very probably a [cutoff timeout](bugs/known-cutoff-timeout.md).** That cannot be proven any more. `measure` now keeps the reports and the nodes' logs of every such run,
and a report lists its failed calls, including those of the warm-up, which no count had shown.

## Runs

The question for separate machines was whether such runs fail a call there too. No run had a fault or a violation.

| Runs | Setting | Runs with a failed call | Failed calls |
|---|---|---|---|
| 8 | `a886ffa1`, 20 nodes and 24 generators on four shared cores | 1 | 2 cutoff timeouts, in the warm-up |
| 8 | The same, with a commit of 0.14.0 | 1 | 1 cutoff timeout, in the warm-up |
| 3 | `a886ffa1`, 21 servers and 20 generator machines, at the full rate | 0 | |
| 6 | `a886ffa1`, 9 servers, saturated by a generator whose host took half of its time | 5 | 9 cutoff timeouts; four of the runs had exactly one |

The local runs lasted 35 s each. They had a tenth of the point's rows and a third of its shards, but its 16 range deletes a second.

## Why a single cutoff timeout fits

A range delete with the default cutoff is the only call with a deadline of 250 ms. Every other has 30 s, and is retried within them; refusals for overload come by the hundred.
So a stall of a generator or a node that lasts a quarter of a second fails just the few such range deletes that are under way, of about five a second.
One failed although its answer had arrived, because the generator read it too late. With 24 generators and their checkers beside 20 nodes, such stalls are to be expected.

## What could have made it a violation

These come from reading the code. None occurred.

| Candidate | Verdict |
|---|---|
| Generators share a key | No. Their tenants are disjoint, and cross-shard rows, purges and audits stay within a generator's own |
| A row of the preload counts as the run's | No. A value begins with its generator's start time in nanoseconds, plus a count. Only a step of the clock could confuse them |
| A tenant leaves the sample while one of its reads is under way | No. The checker learns of the smaller sample before it gets that read |
| A checker process dies, for example for lack of memory | Possible. That counts as exactly one violation, an incomplete check |
| A late cutoff that is not one | Possible. The recorder starts the 250 ms a few microseconds before the client does. A stall of about that length between the two could let the cutoff cover a write that the checker deems too late. The stall must begin within those microseconds, whereas any of several milliseconds gives a timeout. It stays, because a later start would hide a client that delays a call before it reads the clock |
| A wrong answer | Not excluded. A wrong row of a busy channel would be read again and again, and give many violations; one stale read would give one |
