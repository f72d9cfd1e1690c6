# A replica whose tables were discarded for a snapshot reopens without its last vote

State: open

- Group: Lost data and wrong answers
- Trigger: A node with a full disk discards an outdated replica's tables to make room for a snapshot
- Effect: The replica can reopen without its last vote. Whether it can then vote twice is not known; one simulated run showed this, without a lost write.
- Workaround: Keep disks above their reserve

**Found by:** a long run of the simulation, in seed 81191907 of `TestSeeds`. Release 0.12.0 fails it too. It was not run on real processes.

**How it showed:** On a full disk, a node discarded the tables of an outdated replica to make room for a snapshot. The replica later reopened at term 6 without a vote, although it had sent a vote in term 11.
The run stops at that invariant, and had shown no second vote and no lost write.

**Cause:** Not traced. By the comment of `discardOutdatedTables`, such a replica must rejoin before it votes. If that holds here, the invariant is too strict for it. If not, it can vote twice in a term, which can lose acknowledged writes.

**Fix:** None was tried.

**Test:** The expected failure `TestSeedWithDiscardedTablesKeepsItsVote` in `internal/simulation`, which runs that seed.

**Cost:** None.
