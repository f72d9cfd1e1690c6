# A panic loses the queued log records

State: open

**Found by:** the project's own review; the journal admitted it.

**How it showed:** By reading; it was not reproduced.

**Cause:** Records [pass through a queue](blocked-standard-error.md), which only a regular exit flushes. A panic on another goroutine ends the process
at once.

**Fix:** None was tried. The event loop and the workers could flush the queue, for a bounded time, before a panic continues.

**Test:** None: no input makes an unchanged node panic, and the loss depends on the timing of the goroutine that writes the records.
