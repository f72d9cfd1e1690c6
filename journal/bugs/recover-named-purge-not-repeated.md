# After `recover`, a lost purge's receipt said `erased`, and its rerun removed nothing

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A named purge committed on three voters, which then lost their logs. `recover` gave it up, and the directory, on other nodes,
kept its receipt. The rerun that the runbook asks for answered "Already run", `purge wait` reported erasure, and all rows stayed readable.

**Cause:** Nothing compared a receipt with the recoveries of its shards.

**Fix:** A recovery records in the shard's lineage the timestamp through which it has kept every purge: the end of the kept log, [except for](kept-purges-given-up.md) the prepared range
deletes, whose `Resolve` may be lost. A receipt records the last recovery of each of its shards, because a given-up timestamp can be above those
of the new history. A purge above the kept timestamp of a later recovery has the final state `given_up`, and waits for its erasure fail. A rerun of its name reads
each shard's descriptor from its leader, and repeats the purge with the first cutoff and a new receipt. The expiry of the old receipt leaves that name alone.

A rerun with a seal, puts, point deletes or a precondition is refused with the reason: another shard may have kept its part, and a second run could overwrite or
remove newer rows there. Repeating given-up purges automatically was rejected, since that applies half of a batch that also has puts.

**Tests:** `TestRerunRepeatsAPurgeThatARecoveryGaveUp`, for a lost home shard and a lost participant, `TestRerunOfAGivenUpPurgeWithASealOrAPutIsRefused`,
`TestExpiryOfAGivenUpReceiptKeepsTheNameOfItsRerun`, `TestOnlyRecoveriesAfterAPurgeCanGiveItUp` and `TestPurgeWaitFailsForAGivenUpPurge`.
On real processes, the tester's rerun now removes the rows, and the wait for the lost purge exits with 7.

**Cost:** The rerun of a committed purge needs the leader of each of its shards, not only of the first. A cross-shard purge that was in progress when its shard
stopped can be `given_up` although it then completed. New fields in descriptors, `Decide` and receipts, which are empty without a recovery.
The recoveries of earlier releases have no kept timestamp, and mark no receipt. A lookup follows the directory's copy of the descriptor, which is one report behind the shard.
