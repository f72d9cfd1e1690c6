# A client that stalls within a large message delays every other large message by a second

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** A write of 4 MiB took 1.1 s while another connection had sent only the start of its message.

**Cause:** Large messages share receive slots, and a holder is closed only after a second without progress.

**What is left:** No fix was attempted. A shorter time would close slow links that harm nobody, and receiving without a slot would leave the
bytes outside every budget.

**Test:** `TestStalledMessageDelaysNoOtherLargeMessage` in `internal/server`.
