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

## A compaction takes the log's last bytes

Puts were refused below a reserve of 10% of the disk, sampled every 500 ms. In `full-disk`, free space
went from above the reserve to 88 KB between two samples, because flushes and compactions could use all of
it. The next log write failed and the node stopped; replicas fill alike, so the others were as close.

A table write can be retried and a log write cannot, so tables now get `ENOSPC` in the last quarter of
the reserve. The reserve is also at least twice the write buffers, because only a checkpoint lets a
compaction see the purge that frees the space, and it is sampled every 100 ms.
