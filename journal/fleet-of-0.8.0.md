# Releases 0.7.0 and 0.8.0 on 120 machines

## The questions

One 32-core machine runs 20 nodes at the fleet's rate, on one disk and without a network. It leaves these open:

1. Do 120 nodes with 9,000 shards carry 470,000 and 1,000,000 rows/s with mutual TLS and no failed call? Release 0.5.0 failed 2,635 calls
   at the higher rate, nearly all on one of 48 generators. The load needs about 50 and 70 server cores.
2. How far are reads and writes from a bare TCP round trip, when the machines differ in speed? Release 0.5.0 had p99s of 91 and 78 ms.
3. Do cell placement and leader shares, which ran at this size only in virtual time, keep a zone's outage, a rolling restart and a power loss
   from copying replicas? Release 0.5.0 started about 1,800 moves. How long do calls wait, and how many replicas does a lost machine cost?

The third needs the whole fleet, since cells, the directory's load and recovery elections depend on its size.
The generators are 64 machines, because one link carries about 25,000 rows/s.
