# On nodes of 0.9.0, another undo makes a running live restore return purged rows

State: open

- Group: Lost data and wrong answers
- Trigger: A node of 0.9.0 serves a live restore, while another command undoes a later purge of its span
- Effect: The restore returns that purge's rows
- Workaround: Upgrade the nodes, or run one such command at a time

**Found by:** a model tester of the fix of [live-undo-on-old-nodes](live-undo-on-old-nodes.md), whose remainder it is.

**How it showed:** A purge covered two tenants. During the live restore of one, another command undid that purge for the other. The restore returned all 40 purged rows with exit code 0, in three of three runs. Upgraded nodes return none.

**Cause:** A node of 0.9.0 exempts every `undone` purge, and lists them again for each page. The command checks only before the first.

**Fix:** None was built. Those nodes cannot be changed, and any check by the command precedes a page that the mark can overtake. Only refusing every live restore below cluster version 4 would exclude it, which breaks what 0.9.0 documents.

**Test:** The expected failure `TestUndoDuringLiveRestoreOnOldNodes` in `internal/compatibility`.

**Cost:** None.
