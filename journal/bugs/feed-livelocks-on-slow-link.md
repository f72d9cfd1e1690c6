# A feed on a slow link repeats one response for ever

State: open

**Found by:** a model tester of the clients.

**How it showed:** Through connections of 500 kB/s, the Go, Python and TypeScript feeds received 118 MB in 75 s, but neither a put of 4 MiB, nor the
purge after it, nor an error. A scan read that row in 8.5 s. At 125 kB/s, a backlog of 4,000 small rows repeated likewise.

**Cause:** Each client cancels a stream once a whole message has taken 6 s, however many of its bytes have arrived, and resumes from its resolved
timestamp. The node's pages grow to 1 MiB again at any consumer's rate.

**Fix:** None was tried. Arriving bytes could restart the timeout, or it could double after each stream without progress. The node could size pages by
the duration of the last send.

**Test:** The expected failure `TestFeedReceivesALargePutOnASlowLink` in `client`. It covers only the Go client and the large value.
