# An abandoned transfer logs an entry that no follower can receive

State: fixed

**Found by:** a model tester of replication.

**How it showed:** After a leadership transfer to a hanging node, one entry held over 100 MiB, above the message limit of 64 MiB. The shard
committed nothing for 20 s and more.

**Cause:** A batch became an entry at 512 KiB only if it could be proposed. During a transfer, or without a clock reference, it grew without
limit.

**Fix:** A full batch that cannot be proposed is set aside, and becomes an entry of its own later. Deferring the commands instead was
rejected, because later ones could overtake them. Prepares are refused from twice the budget of unapplied writes.

**Test:** `TestCommandsThatWaitForATransferFillSeveralEntries` and `TestPreparesAreRefusedAboveTheProposalBudget` in `internal/store`.

**Cost:** None known.
