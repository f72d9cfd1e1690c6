# Refuse at the component that would do the damage

## A failed apply

After one read error, a replica continued with the next entry, and a checkpoint stored the result. The design assumed that the process
ends at once. It waited for its client streams, which waited for the failed entry's answer, and it ignored failures after SIGTERM.

Restoring the applied index was rejected: an entry has also changed the write buffer and the deduplication results. Each layer now stops
by itself. The machine refuses applies, reads and checkpoints; the store closes every replica; the server ends its loop and waits for nothing.

## A delayed move order

An order that arrived after its target's decommission copied rows to a node that erasure no longer waited for.

| Option | Why not |
|---|---|
| Orders expire | Safety would depend on a clock |
| The leader checks the target's record | Its copy can be stale, and the snapshot can be delayed too. It remains only to save work. |
| **The target refuses** | Chosen. It counts as erased only after it reports that it knows of its removal. |

The target's cached record can be lost or old, so each process reads it linearizably before it accepts its first learner. That costs one
snapshot retry. Split and transfer orders need no such fence: they name a generation, and put rows on no new node.
