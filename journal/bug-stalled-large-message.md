# A client that stalls within a large message delays the others

State: partly fixed

The model that built [the memory limits](memory-limit.md) recorded it. A connection that stops within a message keeps its slot for a second, and each
stalled connection in the queue cost every later one that second.

**Cause.** All connections waited in one queue.

**Fix.** Users take turns, so any number of one user's connections delay another user by two turns.

**What remains.** Those turns still take a second each, and without TLS all callers are one user. A node cannot tell a stalled sender from a slow one without
waiting, and cannot receive both messages without memory for both. Each 272 MiB of `--memory` adds a slot.

**Tests.** `TestUsersTakeTurnsForSlots`, and the expected failure `TestStalledMessageDelaysNoOtherMessage`.

**Cost.** None.
