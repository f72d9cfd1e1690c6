# Review of deletion semantics

A model-labelled review, by a model that had not written the code. It covered cutoffs, cross-shard ordering, request IDs, named
purges, erasure reports, holds, size limits and destructive defaults. Every wrong result came from reading the code against a
promise; random seeds found only the two stalls below.

## Findings

Each test failed before its fix, except the last, which tests a new method.

| Wrong result | Fix | Test |
|---|---|---|
| With TLS, a retry across the upgrade from 0.1.0 restored a purged row. | The request also carries its unbound client ID. Only an exact match of sequence and timestamp answers it. | `TestRetryFindsTheResultOfItsUnboundID` |
| After the history, a reused ID with other values was acknowledged and dropped. | Compare with the stored versions. | `TestRequestIDWithOtherValuesIsRefusedAfterTheHistory` |
| A name kept a hash of erased values, and a rerun confirmed a guess of them. | The claim hashes no value; the same comparison refuses other values. | `TestNameKeepsNoHashOfErasedValues` |
| `if_absent` passed although a write with the same ID, from another home shard, had committed the key. | A prepared part is a write's own only with the same home key. A flag keeps the replay of old entries. | `TestPreconditionWaitsForAPreparedWriteWithTheSameID` |
| Clocks a year ahead for 3 s expired receipts and names. A rerun then removed newer rows. | Expiry also needs a stored count of monotonic time. | `TestNameSurvivesClocksThatPassTheReceiptRetention` |
| A client whose clock was ahead was refused, but left a claim. Its corrected rerun used the higher cutoff. | A rerun never exceeds its own explicit cutoff. | `TestRerunWithACorrectedClockKeepsItsLowerCutoff` |
| The retention recipe still purged the tenant for a zero retention. | `Batch.SetRetention` | `TestRetentionMustBePositive` |

An ID that is reused on another home shard is otherwise harmless: both writes are stored, and each retry gets its own result.

Three of 50,000 seeds never reported an erasure:

- A service numbered its epochs from its own ID, a timestamp. While the directory is ahead of the clocks that rises by 1 ns for each
  command, so nodes had already passed the new service's epoch and ignored it. A report now names its service.
- After one failed read, a compaction waited a minute whatever the deadline. It now waits at most an eighth of the erasure window.

## Options and wrong guesses

- Refusing other values and confirming a guess of them are the same ability, so no shorter or keyed hash helps. A comparison with
  the stored versions has that ability exactly as long as the versions exist. Afterwards no read can tell the two writes apart.
- Answering every retry without a value hash with `REQUEST_EXPIRED` is simpler, but takes the first result from correct clients.
- The first fix of name expiry used the earliest recent clock reference. A restart under the wrong clocks defeated it.
- The lookup of an unbound ID first ignored `REQUEST_EXPIRED`. That became wrong once expiry was recorded per client.

## What held

- On real processes: the reproductions of the named batch, skewed and stepped clocks, the restored disk, the interrupted preview and
  the clock jump. Full disks accepted puts 3 s after a rolling restart with a shorter history. Sixteen retention calls on a tenant
  of 30 times the size limit took 231 ms together.
- About 55 empty, malformed or overflowing arguments of the commands. Only a repeated `--written-before`, whose last value
  counts, and purges that ran beside an ignored environment variable removed rows.
- 600 seeds each of four further distributions: clock steps with splits, with old disks, and with elections; and lost responses
  of wide batches with a 100 ms history and equal timestamps. The first three, with frozen clocks added, also passed
  on the clock-free cutoff, and reading it found nothing.

## Changed fault tests

| Change | Verdict |
|---|---|
| The deposed leader logged nothing | That test no longer detected a wrong entry watermark. It is restored. |
| A hold could end early by the clock skew | Weaker. Now allowed only in runs whose monotonic clocks are too fast. |
| A cutoff is at least the last commit, instead of equal to it | Follows the new rule; the checker bounds it from above. |
| A put before the log-pinning test; a wait for shards that are ahead of the clocks | As strict. |
| The outage and overload scenarios count cutoff timeouts separately | Follows the rule, but the overload scenario puts no limit on them. |
| The audit resends a purge after a cutoff timeout | As strict as before. It does not check the 250 ms limit; the workload's checker does. |

## Remaining

Claims that 0.1.0 wrote keep their hash of values until their receipts expire.
