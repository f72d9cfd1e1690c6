# A purge name in the form of a purge ID reported the erasure of another purge

State: fixed

A model tester of the operator's tools named a repeated purge after the ID of the original. `purge wait` returned at once, with the original's receipt.

**Cause.** The commands read any text of that form as an ID, and nothing refused it as a name.

**Fix.** A first run and its preview refuse such a name. A rerun of a stored one still works, and prints the ID by which to look it up.

**Test.** `TestNameInTheFormOfAPurgeIDIsRefused`.

**Cost.** Programs that chose such names must add a prefix.
