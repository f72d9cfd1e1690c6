# The checker

## Problem

Every fault test needs a judge that shares no logic with the engine, accepts writes whose outcome the
client never learned, and runs for ten minutes at any rate in bounded memory.

## Options

**A general linearizability search (Porcupine).** Not tried. It has to search for an order, and a range
delete ties all keys of a tenant into one partition. Tidemark returns the commit and read timestamps, so
the order is given and only has to be verified.

**A list of tombstones, scanned for each row read.** The most literal form of the rule, but each row
costs the number of tombstones, and the promotion scenario has 50,000.

**Marking versions (chosen).** A range delete visits the versions in its span once, and stores in each
the first commit timestamp that hides it. A version that arrives late is compared with the range deletes
that commit above it, a short suffix. Reads never look at a tombstone. This is the expansion that the
engine must not do, which makes it a good independent model.

**Unknown outcomes.** Ignoring the keys of such a write would hide exactly the half-applied deletes that
matter. Instead each keeps the set of commit timestamps that no read has contradicted. A visible old
version removes an interval; a missing row that only this write can explain keeps one. An empty set is a
violation. Constraints only intersect, so the order of reads does not matter and none has to be kept.
If several writes can explain a missing row, none is constrained until [reads exclude all but one](bugs/checker-unknown-outcomes.md):
that can miss a violation, but cannot invent one.

The test's own store keeps a full copy of the state per commit. In histories of 600 calls, ten of eleven
injected bugs were found on each of 40 seeds. A half-applied batch of unknown outcome was found on 30: in
the others, later writes overwrote the evidence or a second unknown write explained it. The test first
demanded more than 30 of 40, a guess, and now demands more than half.

Two false alarms were found by running correct histories, both about preconditions, which name a
timestamp but no value: one matched a put of unknown outcome, and one picked the wrong one of two
versions with equal timestamps.

## Keeping it out of the measurement

The first version ran the model on a goroutine of the generator, and made the load wait when 4 million
rows were queued. At 200,000 rows/s the load stopped for 2 s and then for 12 s in every run, with idle
servers. The sample shrank only by row rate, on the guess that a checked read costs 5 µs. It costs about
50 µs on a busy machine: after each purge of a hot channel, the next reads cover thousands of hidden
keys, each a cache miss. Two fault scenarios even passed because no write ended in their window.

Now:

- The model is in a child process with two threads, so its garbage collector neither stops the generator
  nor takes every idle core from the servers. Records cross as flat bytes.
- The load never waits. The sample also shrinks when the checker is busy, and reads are shed first,
  because leaving out a read is always sound and leaving out a write is not.
- A checker that dies is a violation, and a failover round must serve 90% of the offered rows.

At 150,000 rows/s no second then fell below 146,000 rows/s after the first.

A 5 s run with 15% of the traffic in one channel still took 110 to 150 s to check. Shedding the short pages
that follow a purge changed little, so the hidden keys were the wrong suspect. The model ran a second ahead of
the reads, so each read of the newest 50 messages visited the 10,000 that came after it. Above the checked
rate, a read is now compared only with writes sent up to 10 ms after it. Once the servers' own form of
that problem was fixed too (chaos-scenarios.md), the whole run took 16 s.
