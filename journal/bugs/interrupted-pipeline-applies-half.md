# Ctrl-C on a pipeline sometimes committed the input read so far

State: fixed

**Found by:** a model tester of the clients' fixes.

**How it showed:** After SIGINT to the process group of `producer | tidemark batch -`, 3 of 998 runs on a loaded machine committed the first of two lines, with exit code 0.
`put --stdin` stored a truncated value likewise.

**Cause:** The signal also kills the producer, so the command gets the signal and the end of its input together. Two goroutines relay a signal to the context, and in 165 of those runs
the read returned first. Then only a race with the connection attempt stopped the write.

**Fix:** At the end of standard input, or of a named pipe, the command sends itself SIGWINCH and waits for it. Pending signals are delivered in ascending order, so an earlier SIGINT or SIGTERM has
arrived by then, and the read fails. A thread that is preempted between the kernel's delivery and the first instructions of its handler could still be late; that was not observed.

**Rejected:** A check of the context alone keeps the race, and a delay only narrows it. Go cannot restore the kernel's default action of a signal without a raw system call.

**Limit:** A producer that dies while the command gets no signal cannot be detected, because a pipe reports that as the end of the input. `docs/cli.md` says so.

**Test:** `TestInputThatEndsWithASignalIsNotApplied`. In the reproduction, the read failed in all of 2,884 runs.

**Cost:** One signal at the end of piped input; not measured.
