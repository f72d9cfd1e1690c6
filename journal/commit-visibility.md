# When a cross-shard commit becomes visible

The commit has since been [shortened to two log rounds](two-round-commit.md).

## Problem

The commit timestamp is that of the home shard's `Decide`. A participant logged a higher timestamp only with its `Resolve`.
The answer waited for that, but three other things did not: the home shard's rows, the first participant's rows, and the
receipt. A caller that saw one of them and then sent a delete or purge to a slower participant got a lower timestamp or
cutoff, and the batch's put survived it.

## Options

| Option | Why not |
|---|---|
| Writes and cutoffs wait for overlapping prepared parts | A cutoff would depend on another shard's leader, and could not be fixed in 250 ms during an election. |
| Commit at the highest prepare timestamp | The other participants are still below it, and home reads would wait for undecided writes. |
| A `Prepare` reserves a window of future timestamps | It moves timestamps ahead of the clocks, and aborts when the window passes. |
| Hold back only the receipt | It leaves the reads. |
| **Order every participant, then resolve** | Chosen. |

`Order` only raises a participant's timestamp. With one participant it also resolves the part, and `Finish` resolves the home
shard's, so a two-shard write logs five commands as before. With more, each participant and the home shard log one more.
A write without range deletes is answered after the same number of round trips as before. Home reads of the write's keys now
wait from the decision until the participants answer. The effect on throughput and read latency was not measured.

A participant that asks for the decision no longer resolves a commit by itself: it cannot know that the others are ordered.
Receipts are added by `Finish`, so they are released in log order instead of commit order.

## What random seeds need

Each bug was put back alone. The first adds the receipt at `Decide`; the second resolves the home part there.

| Simulation | Early receipt | Early home part |
|---|---|---|
| Named batches with reruns, each followed by a delete | 0 of 1,000 seeds | 0 of 1,000 |
| A random fault on a participant's leader at the decision | 3 of about 1,400 | 0 of about 1,400 |
| Mostly a pause of that leader | 20 of 500 | 0 of 500 |
| The checker orders calls after reads | 14 of 300, first at seed 2 | 14 of 300, first at seed 4 |
| Default cutoffs also cover the clock, so both bugs need skew | 4 of 300, first at seed 21 | 3 of 300, first at seed 18 |

The wrong guess was that the second bug needed more faults. The checker applied all writes before any read, so what a read
had revealed never constrained a later write.
