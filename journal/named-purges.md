# Named purges and request identity

## Problem

Every caller sent a named write under the ID in the name's claim, and replaced that ID after an abort. A caller's outcome was
thus stored under an ID that its delayed attempts no longer found: a request that had got `PRECONDITION_FAILED` could apply
later. A refusal by the limits deleted the claim afterwards, which a crash could prevent. The code blocked on goroutines, so
the simulation never ran it.

## Decision

A request sends the write only under the ID derived from its own. To take over a claim, it logs `Cancel` for the claim's ID on
the home shard, which aborts that ID or finds its commit. The alternative, to let every run write under the claim's ID and copy the
outcome to its own ID, needs a second write that a crash can separate from the first. Concurrent runs can cancel each other,
but the owner's write has a shorter path than the next `Cancel`: 16 simultaneous runs all succeed within the 10 attempts.

Limits and the cutoff are checked before the claim. A released name keeps an empty row, because a deleted row would let a
delayed `if_absent` write restore the claim. If the claim's ID has expired, `WaitForReceipts` tells whether it committed, so a
batch with puts no longer stays unknown.

Explicit cutoffs cannot identify a run: a retention job computes a new one each time. The claim stores the caller's description
of the cutoff instead.

## Fingerprints

A result holds 32-bit hashes of the write's operations and of its values. Any hash of a short value reveals it to a search, and
a key for the hash would be on the same disk. So `AdvanceGC` clears the value hash when the threshold reaches the write, which
precedes every report of its erasure. With the default history, the result expires long before.

Two writes with one ID and different home shards could also take or discard each other's prepared parts. A `Prepare` now refuses
that, and a `Resolve` names its home key by a hash.

The server replaces an authenticated caller's client ID by a SHA-256 hash of it and the user's name. Storing an owner instead
would need a new log format, and would let one user occupy another's IDs. A retry across the upgrade from 0.1.0
has a new ID, so the leader also looks up the old one ([review](deletion-review.md)).
