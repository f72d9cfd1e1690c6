# Tokens that a recovery gave up refused later drains and transfers

State: fixed

A model tester suspected it from the code, and a simulated cluster confirmed it. No real cluster was tried.

**How it showed.** All clocks were an hour ahead while a drain was cancelled. They were corrected, and a recovery of the directory gave
up that hour's records. The node, which had kept running, refused a new drain: "a later change has replaced this one".
With right clocks it does not happen, because tokens are numbered from the clock.

**Cause.** A process kept the highest [token](../fences.md) that it had executed, but tokens increase only within one epoch of the directory.

**Fix.** It orders changes by the epoch that logged them, and then by token. Clearing the tokens at a new epoch was rejected: a drain
in progress would miss its cancellation. Transfers of leadership use the same check.

**Test.** `TestTokensThatARecoveryGaveUpRefuseNoDrain`.

**Cost.** No format or message changes.
