# Many forwarded reads of large rows exceed the memory limit

State: partly fixed

A model tester of the server's guards read values of 4 MiB through nodes that forward them, under `--memory 256MiB`. With 2,000 concurrent gets a forwarding node
peaks at 250 to 430 MiB, and with 1,000 multi-gets at 350 to 550 MiB. Memory is the only broken promise: the nodes were normal 2 to 7 s after the load.

**Cause.** A forwarded read is charged for its request, because the size of its rows is unknown. Heap profiles of the multi-gets showed 130 to 170 MiB in use, of which
64 MiB were the rows of unfinished multi-gets, a limit that ignored `--memory`. The rest of the peak is presumably garbage beyond Go's soft limit.

**Fix.** That limit is about an eighth of `--memory`. The peak stayed at 485 MiB, so this alone is not enough.

**What is left.** With 16 callers of gets, or 6 of multi-gets, the peaks were 201 and 239 MiB, and more reads succeeded. So a window should work: a first attempt
returns only the size of a large result, and a second one reserves that memory. It changes the forwarding protocol, and was not tried.

**Tests.** `TestUnfinishedMultiGetsHoldAShareOfTheMemory`, and the expected failure `TestForwardedGetsReserveMemoryForTheirRows`.

**Cost.** Nodes below about 600 MiB refuse large concurrent multi-gets earlier.
