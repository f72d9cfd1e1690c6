# The fastest two followers

## Problem

On 120 shared machines a commit and a read's confirmation waited for two fixed neighbors. With bare messages, that pattern took 11.2 / 56 ms
(p50 / p99), and the fastest two of four took 8.1 / 43.

**The question for separate machines:** which choice of followers shortens that wait, and what does it cost? Loopback has no slow machine, and no real round trip.
