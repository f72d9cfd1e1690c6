# Threads and ticks that follow the load

## Questions for separate machines

Loopback has a round trip of 0.1 ms, one clock and no packets of 1,500 bytes, so it cannot answer these:

1. With round trips of 2 to 4 ms and clocks that differ, do ticks of 4 ms with urgent slots keep the p99 of `a886ffa1`, and what do they save?
2. Do delegated reads and compressed pages help at the fivefold rate?
