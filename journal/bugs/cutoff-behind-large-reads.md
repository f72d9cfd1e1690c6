# Cutoffs wait behind the large multi-gets of their connection

State: open

The model that fixed [cutoffs behind writes](cutoff-behind-writes.md) found this by reading. While a gRPC connection receives two unary requests other than writes,
such as multi-gets with megabytes of keys, its `GetTimestamp` waits. A purge whose cutoff is late fails, and removes nothing. A separate connection avoids the wait.

**Cause.** The queue bounds the [memory of unary requests](unary-receive-memory.md). It cannot let small requests pass, because gRPC's public API reveals
a message's size only after buffering it. Each further queue would let one connection buffer two more messages of 17 MiB.

**Test.** `TestUnfinishedMultiGetsDelayNoCutoff` is expected to fail.
