# Slow and full disks

Two faults that the real-process scenarios found. Neither changed an answer; both stopped service.

## No leader while every disk is slow

On an overloaded machine with syncs of 1 to 4 s, `old-disk` and `empty-disk` each left a shard without a
leader for two minutes. An election is three syncs in sequence (the candidate's term, the votes, the first
entry), each of which may wait behind one in progress. The campaign backoff ended at 1.3 to 2.6 s and a
recovery election at 1 s, so every election was restarted before it could end.

The `slow-disks` scenario reproduces it with 2 s syncs: no leader in 120 s. Both timeouts now add six
times the node's recent sync time, and the backoff doubles up to 5 to 10 s for a fast candidate among slow
voters. The first campaign after a failure is not delayed. The scenario then elected a leader in 14 s, and
recovered from a reboot of all nodes in 22 s. A higher cap alone was not tried: it would spend most of
that time on attempts that cannot succeed.

## Elections that outlast their timeout

The scenario later took 20 to 36 s. A trace showed 8 s from the PreVote to the vote request. Raft queues the answer to a
PreVote behind the next sync, and on a busy shared log each wait is two syncs: the one in progress and its own. The
PreVote, the term and the votes took six, and the timeout, by then four to eight syncs, often restarted a campaign that was
about to win. An answer to a PreVote promises nothing, so it now leaves at once.

| Time to the next write, 40 trials in virtual time | Mean | Longest |
|---|---|---|
| Before | 18.3 s | 35.1 s |
| Restart the timeout when the vote requests leave | 16.4 s | 19.1 s |
| Answer PreVotes at once (chosen) | 14.0 s | 15.8 s |
| Both | 13.9 s | 15.8 s |

Real processes take 12 to 16 s. Ordinary failovers keep their means to within 5 ms. Three syncs are out of reach: the term,
the votes, the first entry and the write are four in sequence, and each may wait for one in progress.

My first guess was that nodes saw each other's disks as stalled and healthy in turn. They do not. But disks that slow down
up to 2 s apart make their nodes transfer leaderships, and a transfer that times out leaves a candidate with an old log.
The others reject it, and then wait a whole timeout: up to 27 s in all. That remains.

## A compaction takes the log's last bytes

Puts were refused below a reserve of 10% of the disk, sampled every 500 ms. In `full-disk`, free space
went from above the reserve to 88 KB between two samples, because flushes and compactions could use all of
it. The next log write failed and the node stopped; replicas fill alike, so the others were as close.

A table write can be retried and a log write cannot, so tables now get `ENOSPC` in the last quarter of
the reserve. The reserve is also at least twice the write buffers, because only a checkpoint lets a
compaction see the purge that frees the space, and it is sampled every 100 ms.
