# Nodes hand over their leaderships if the whole repository fails twice within a second

State: partly fixed

- Group: Slow operations
- Trigger: The whole repository fails, works for under a second, and fails again
- Effect: Some nodes warn that they cannot write, and bases in progress can restart
- Workaround: None

**Found by:** a model tester of the fixes for the backups' ledger. Release 0.12.0 has it too.

**How it showed:** The repository refused all nodes, worked for under a second, and refused all again. Nodes logged that they hand over their leaderships 8 times in 18 outages, and never in 19 with pauses of 8 to 12 s.
That causes needless elections and a false warning, and loses nothing.

**Cause:** A peer answers with a probe that is up to 2 s old, so its success can precede the second outage.

**Fix:** From cluster version 7, [no leader moves](../substitute-writers.md). The false detection remains. An attempt made peers answer only with a new probe. That passed this test, and those of handovers and of the ledger. It was not kept: by reading, a peer with a probe in flight then needs two within 2 s,
so with calls of about a second, a node with a real fault could keep its leaderships, and [lose the backups' bound](slow-calls-delay-ledger.md).

**Test:** The expected failure `TestRepeatedOutagesOfTheWholeRepositoryRestrictNoNode` in `internal/simulation`.

**Cost:** None.
