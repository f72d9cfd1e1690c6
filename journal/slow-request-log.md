# The slow-request log

The stage histograms followed one request in 31, from the replica on. That cannot explain one slow request: whether a request is slow
is known only at its end, so every request needs its stage times. The main job must not pay for that.

| Design | Result |
|---|---|
| Log only sampled requests | Not built: it misses 30 of 31 slow requests. |
| Log in the replica, and again in the server | Not built: two lines for one request, and neither has all stages. |
| Pass a trace through the gate, the rate limits, the node and the store | Not built: a parameter in every `Serve`, which none of them uses. |
| The trace is a field of the server's call. The recorder holds it while the loop serves the request, and the replica takes it there. | Chosen |

A request that waits between the server and the replica, as for a poll or a purge's limits, is not continued. That wait and the rest count as `coordinate`.

## Cost

- No allocation is added. The trace has 40 bytes, so a stream's call grows from 64 to 96.
- A write's stages use one clock reading for each entry. The leader only stores into the trace, which has left the cache by then.
- A read uses the start of the cycle for each stage but the last, and so reads the clock once more. Sampled requests read it at each stage.
- `BenchmarkTraceRead` takes 40 ns for all stages of a read, without the clock.

`measure saturated --preload 3s --warm-up 3s --duration 12s` on 32 EPYC cores, alternating, in server µs per call:

| Before | After |
|---|---|
| 44.8, 34.4, 33.9, 33.2 | 35.2, 33.3, 34.4, 34.8 |

## What a line omits

Error messages can quote keys, so a line has only the code. A request's time begins when the loop reads it, so a wait in the socket is in no stage.
The default of 250 ms is about 15 times the 99th percentile of writes in those runs.
