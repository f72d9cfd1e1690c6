# Cutoffs wait behind the large multi-gets of their connection

State: fixed

The model that fixed [cutoffs behind writes](cutoff-behind-writes.md) found this by reading. While a gRPC connection receives two unary requests other than writes,
such as multi-gets with megabytes of keys, its `GetTimestamp` waits. A purge whose cutoff is late fails, and removes nothing. A separate connection avoids the wait.

**Cause.** The queue bounds the [memory of unary requests](unary-receive-memory.md). It cannot let small requests pass, because gRPC's public API reveals
a message's size only after buffering it. Each further queue would let one connection buffer two more messages of 17 MiB.

**Fix.** One `GetTimestamp` at a time passes the full queue. Like an extra stream, it fails if its connection overflows, so the bound is unchanged.
The Go client also sends cutoffs first, and on a second connection once the first has carried pages.

**Tests.** `TestUnfinishedMultiGetsDelayNoCutoff` and `TestCutoffDoesNotWaitBehindPages`.
