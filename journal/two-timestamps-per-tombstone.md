# Two timestamps per tombstone

## Problem

A range delete must remove exactly what was visible at its timestamp, while writes to the same span continue, and a
read at a timestamp must never change. One timestamp has to answer two questions: which versions are covered, and which
reads see the delete.

## Options

| Option | Result |
|---|---|
| One timestamp, assigned when the entry is logged | Reads are stable, but the delete covers everything written until then. An election, a retry or a two-phase commit moves the timestamp by up to seconds, and messages sent in that time are lost. This is what the stores that we studied do with a retried delete. |
| One timestamp, fixed when the call begins | Later messages survive, but the tombstone lands in the past and changes reads that were already served. In the protocol model this failed 1,000 of 1,000 seeds. |
| One timestamp, with the span closed to reads and writes until the delete commits | Not built. It blocks a tenant for the length of an election, and needs a lock that survives the caller. |
| A cutoff fixed at the start, and a commit timestamp | No promise broken in 40,000 seeds of the model. Chosen. |

With two timestamps, repeating a delete is harmless even after its request ID has expired. Named purges rely on that.

## Ties

`version <= cutoff` is covered, because the version is visible at the cutoff. Ties are not rare accidents: the default
cutoff is a shard's highest timestamp, and "purge up to this message" passes that message's. `CoversVersion` is the only
place that compares the two.

## What it costs

- Commit order is no longer cutoff order, so "the newest tombstone over this key" is the wrong question. The index must
  return the highest cutoff among the tombstones with `commit <= R` ([tombstone-index.md](tombstone-index.md)).
- A tombstone that covers nothing stored cannot be dropped early: a prepared put may still commit below its cutoff.
- Reads between the cutoff and the commit return rows that the purge removes. The documentation says so.

## Found while building the state machine

- A pending write keeps its whole request in the home shard's checkpoint, including the values of other shards. If one
  participant is down, another can apply its part, purge it and advance its threshold, while the value is still in the
  home's manifest. The design kept the GC threshold below prepared writes only; it now stays below pending ones too.
- Retrying a decision whose precondition key lies under another prepared write deadlocks two writes that each guard a key
  which the other writes, until the timeout. The decision aborts instead, and the client retries with a new ID.
- The home shard prepares its part in the pending entry and resolves it in the decision. A write over two shards then
  logs 5 commands instead of 7.

## Can the tests fail?

Ten faults were injected into the state machine, one at a time. The scripts in `internal/shard/testdata` caught all ten;
the random histories caught only those marked with an asterisk.

A tie survives\*; a duplicate prepare is restamped; a late prepare is applied; the last decision wins; a split copies a
pending write\*; GC ignores prepared writes; GC ignores pending writes; a checkpoint omits deduplication results\*; a
precondition misses the tombstones of its own apply batch\*; a cross-shard version lacks its request ID.
