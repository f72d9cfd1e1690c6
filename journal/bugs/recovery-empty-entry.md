# A recovery's empty entry gave up committed entries without a new epoch

State: fixed

**Found by** a model review, and reproduced in a store test. A follower received the first entry of a recovery's leader, but not the second, as when an append
ends at its size limit. The leader's disk lost both. In the next election among all five voters, that entry's term won against the longer log of the voter
that had been missing. That election needed no permit, so it began no epoch. The returning voter kept its given-up entries, never caught up, and reported nothing.

**Cause.** Raft's empty entry carried the epoch's term, and only the `Rejoin` after it recorded the epoch.

**Fix.** The `Rejoin` is the first entry of an epoch's first term, as the exhaustive check already assumed. Its `is_first_entry` tells the apply where
the log was cut, so entries of earlier releases apply as before.

Rejected: letting any leader begin the epoch of its term. A given-up history can adopt that term from a vote request.

**Test.** `TestFirstEntryOfARecoveryBeginsItsEpoch` in `internal/store`. It shortens the append itself.

**Cost.** One field in the `Rejoin` command.
