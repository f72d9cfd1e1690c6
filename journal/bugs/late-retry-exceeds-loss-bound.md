# A leader with refused files handed over too late, and slow calls moved healthy leaders

State: fixed

**Found by:** a model developer, who ran three tests of the simulation on other seeds. It was not run on real processes.

**How it showed:** Of 30 seeds, `TestLeaderHandsOverIfOnlySomeOfItsFilesAreRefused` exceeded the bound of 30 s on four, and `TestOutageOfTheWholeRepositoryRestrictsNoNode` restricted a node on three.
`TestOccasionalSlowCallsOfAllNodesMoveNoLeadership` had moved a leader on one of 20.

| Cause | Fix |
|---|---|
| Only a write that fails after a successful probe proves a fault. The probes began after 3 s, and the next change file came with the next round. The next segment waited until the ledger was loaded again. | A failure starts the probes at once. When one succeeds, the round or the append is repeated. |
| The ledger's next writer first appended a segment that could not advance `ledger_timestamp`. | If that segment is empty, it surveys again first. |
| A write or a probe that had failed in an outage of the whole repository counted against its node if the next probe was slow. | Failures and delays count only from the time at which a peer can write. |
| A probe's two calls counted as one against the limit of 5 s. | The limit applies to each call. |

Requiring a second failure without repeating the append made a slow node hand over 5 s later, which broke the bound on most seeds.

The last two tests pass on 41 and 151 seeds. The first test's remaining failures are [another bug](slow-calls-delay-ledger.md).

**Test:** `TestRefusedFileIsRepeatedBeforeTheNextRound` and `TestSlowProbeAfterAnOutageRestrictsNoNode` in `internal/simulation`.

**Cost:** Each failed write asks for up to nine probes, and is repeated up to twice. The first error of the ledger reaches `status` up to 4 s later.
