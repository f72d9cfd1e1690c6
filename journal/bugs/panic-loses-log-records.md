# A panic loses the queued log records

State: open

- Group: Outages and crashes
- Trigger: A node panics
- Effect: Its last log records can be missing; the stack trace is not affected
- Workaround: None

**Found by:** the project's own review; the journal admitted it.

**How it showed:** By reading. No input is known that makes an unchanged node panic.

**Cause:** Records [pass through a queue](blocked-standard-error.md), which only a regular exit flushes. A panic on another goroutine ends the process
at once.

**Fix:** None was tried. The event loop and the workers could flush the queue, for a bounded time, before a panic continues.

**Test:** The expected failure `TestPanicKeepsTheQueuedLogRecords` in `internal/cli`, which injects a panic into the loop while standard error is slow.
