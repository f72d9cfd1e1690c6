# A client that stalls within a large message delays every other large message by a second

State: partly fixed

- Group: Slow operations
- Trigger: A client stops sending within a message of several MiB
- Effect: Other large messages to that node wait for seconds
- Workaround: Send smaller batches

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** A write of 4 MiB took 1.1 s while another connection had sent only the start of its message.

**Cause:** Large messages share receive slots, and a holder is closed only after a second without progress.

**Fix:** All connections waited in one queue, so each stalled one added its second. Users take turns instead, and any number of one
user's connections delay another user by two turns. It costs nothing.

**What is left:** Those turns take a second each, and without TLS all callers are one user. A shorter time would close slow links that harm
nobody, and receiving without a slot would leave the bytes outside every budget. Each 272 MiB of `--memory` adds a slot.

**Tests:** `TestUsersTakeTurnsForSlots`, and the expected failure `TestStalledMessageDelaysNoOtherLargeMessage`, in `internal/server/data`.
