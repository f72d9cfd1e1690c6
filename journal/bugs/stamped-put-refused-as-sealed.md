# A batch with a timestamp key fails as sealed although its key is not, if it crosses shards

State: fixed

**Found by:** a model tester of the clients, and independently one of the clients' record.

**How it showed:** With `acme/general/archive/` sealed, a post under `acme/general/` committed within one shard. With a second key on another shard, or after a split inside the
channel, it failed with `SEALED`, which is final.

**Cause:** Before its decision, a stamped key stood for every key from the present timestamp to the placeholder of eight `0xFF` bytes. That span has all siblings that continue with text.
It also made an unfinished post block their reads and preconditions, so concurrent posts aborted each other.

**Fix:** From cluster version 4, a shard refuses the put only if the key is sealed with the present timestamp. Its part then gets a commit limit: the first timestamp at which the key can reach
a seal of that shard, and at most an hour ahead. The part blocks only the keys below it. The decision carries the lowest limit of all parts, and aborts a commit at or above it, so the retry gets `SEALED`.
A later seal needs no limit, because it waits for the prepared puts.

The first design had the home shard fix one bound for all parts. A seal that begins below that bound would have held up posts until the time reached it, and the shard of the placeholder would have lost its part.

**Test:** `TestSealBesideAStampedKeyRefusesNoPost`, `TestPostsCommitBelowASealOfLaterTimestampsAndAreThenRefused` and `TestUnfinishedPostDoesNotConflictWithAPreconditionBesideItsKey` in `internal/simulation`.
The first two run the same posts in one shard and in five layouts across shards.

**Cost:** Two stored fields and one in the answer to a prepare; not measured. During the finalization, such a batch is retried until its home shard has logged the version too.
Until the finalization, the wrong refusal remains.
