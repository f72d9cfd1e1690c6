# A closing gRPC connection read on without a slot

State: fixed

**Found by:** a run of all checks, in which `TestConnectionsShareOneBufferWithoutASlot` failed once: 32 connections had read 13.4 MB against a limit of 12.6 MB.

**Cause:** `Close` ends the wait for a slot before it closes the socket. The woken read returned no error, so its caller read on meanwhile, and nothing charged those bytes.

**Fix:** That read fails with `net.ErrClosed`. Closing the socket first was rejected by reading: with TLS it can block, and the slot would stay taken. The failed test is unchanged.

**Test:** `TestReadThatWaitsForASlotFailsAtClose` in `internal/server/guard`.

**Cost:** None.
