# Cache misses in apply

At `fleet-rate --nodes 5` a node has 375 replicas, and `Machine.Apply` took 11 to 13% of the CPU, about 5 µs per write and replica.
Its samples were on the first loads of the entry, the client's deduplication record and the write buffer's tail. Each mutex operation
waits for the loads before it, so the misses did not overlap. `Apply` now prefetches them first.
