# Two checks of the simulation are weaker than their promises

State: fixed

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** By reading. The check of progress under lasting faults skipped the directory shard (`8b1a03e`). The check of a hold's duration
allowed twice the clock skew (`1bfad0b`).

**Cause and review** (model-labelled, by a model that wrote neither change):

| Check | Was the original wrong? | Was the replacement as strict? |
|---|---|---|
| Progress | Yes. A client cannot address the directory, so for that shard the check wrote a user key, which went to a data shard. | As strict as the original, but neither checked the directory. |
| Hold | Only in seeds whose monotonic clocks run fast. There the countdown ends early, a clock that is behind sets the expiration, and one that is ahead passes it. No node can measure the true duration. The other seeds already have the original check again. | No. It allowed the largest possible skew, whatever the clocks showed, and ignored the expiration that the hold states. |

**Fix:** With two lasting faults, the directory shard must now commit a write within the same 10 s, through any node. A hold must last until its duration
has elapsed and also until some wall clock has reached its stated expiration, which is the rule in `docs/holds.md`. The allowance for skew remains only
in the first condition, and only with fast monotonic clocks.

**Cost:** None in the product. The seeds of the profile `minority` have new traces.

**Test:** `TestCheckOfServingShardsCoversTheDirectory` and `TestCheckOfHoldsCoversTheStatedExpiration` each break a promise in a way that the earlier check
accepted. `TestFastCountdownAndSkewShortenAHold` is a correct run that the original check of holds would reject.
