# A refused cross-shard batch takes nodes that are short of CPU beyond their memory

State: open

- Group: Outages and crashes
- Trigger: A client resends a cross-shard batch of about 800,000 keys to nodes that are short of CPU
- Effect: Nodes of 256 MiB reach 1.8 times `--memory`, although the batch is refused
- Workaround: Write smaller batches

**Found by:** a model tester of earlier fixes.

**How it showed:** Beside 40 busy loops on four cores, one client wrote a batch of 838,860 keys three times. Nodes of 256 MiB peaked at 339 to 463
MiB, against 251 MiB on idle cores.

**Cause:** Not confirmed. Only a leader checks the [limit of operations](known-batch-memory.md), so each node on the way decodes the batch, which
takes about 200 MiB. The client resends an unanswered attempt, and copies that overlap would explain the peaks.

**Fix:** None was tried. The first node could count the operations of the encoded request, and admit one copy of a request ID at a time.

**Test:** The expected failure `TestGatewayDoesNotForwardABatchAboveTheOperationLimit` in `internal/simulation`. It shows that a gateway decodes and
forwards such a batch, and does not measure the peak.
