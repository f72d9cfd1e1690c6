# `verify` stopped a node that could not open a table

State: fixed

A model tester of the disk fixes ran `verify` while three nodes had no free file descriptor. All three exited.

**Cause.** A regression of the check that opens each table by its path. Only a failed read counted as "unreadable"; a failed open stopped the node.

**Fix.** A failed open or size query counts as unreadable too, for every reader of tables, so the scrub decides whether the error lasts.

**Test.** `TestTableThatCannotBeOpenedDoesNotStopTheNode`.

**Cost.** None.
