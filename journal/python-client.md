# The Python client

An application in Python needed 131 lines for tuples, request IDs, cutoffs, retries and paging, and a mistake in them restored
purged rows or removed newer ones.

| Decision | Alternative | Reason |
|---|---|---|
| Unary calls, which a node forwards | Routing and batching, as in Go | Routing would be a second copy of logic that only Go runs in the simulation. The cost of the extra hop was not measured. |
| The default of `cutoff` and `name` is `...` | `None` | `cutoff=settings.get("retention")` would purge everything when the setting is missing. |
| A cutoff request goes to another endpoint after each tenth of its timeout | One endpoint, or all at once | One paused node would use up the 250 ms; all at once multiplies the load of every purge. |
| A forked process is refused | A new client ID after `fork` | gRPC channels are not safe to inherit either. |
| Generated messages are committed | Generating them at installation | Installation then needs no compiler. The API only gains fields, so older messages stay valid. |

With the preferred endpoint of five paused, the cutoff arrived after 30, 33, 31, 31 and 73 ms, on a loaded machine.

## Speed

A get takes 380 to 470 µs of the client's CPU, most of it inside gRPC. Long pages were the worst case: a frozen dataclass assigns each field through
`object.__setattr__`, and `ByteSize` encoded every response again. Without both, a page of 1,000 rows takes 2,340 to 2,440 µs instead of 3,030 to 3,510, in
three alternating runs.

## The client stream

Among named purges, multi-gets, unary gRPC and Python, Python had the widest gap: 800 gets per second, where one Go caller makes 9,000.
Reads and writes now use the [client stream](../docs/internals/formats/client-stream.md), with one blocking socket for each concurrent call. Multiplexing would need a reader
thread and a hand-off per call.

A thread opens a stream after 32 calls that found none, and no call waits for it. So gRPC still reports connection and certificate errors, and a gRPC proxy still works.
A broken stream is an attempt with an unknown outcome, which the existing retries handle.

| Client µs per call; three alternating runs on a busy machine | Get | Put | 50 rows | 1,000 rows | 100 keys | Purge |
|---|---|---|---|---|---|---|
| gRPC | 468-524 | 728-824 | 624-656 | 2,573-3,031 | 1,370-1,584 | 1,530-1,710 |
| Stream | 66-87 | 171-226 | 102-187 | 1,352-2,063 | 541-727 | 859-1,202 |

One caller's gets rose from 789-864 to 3,436-4,790 per second. A purge's cutoff still uses gRPC, because it is hedged.

## asyncio

`grpc.aio` would need a second copy of the retries, hedging, streams and successor rule, in which most of this client's bugs were found. So threads run the
synchronous client. Three things differ from a plain `asyncio.to_thread`:

- The cutoff's timeout counts from the call, not from the first step of its coroutine. A late task would otherwise purge rows that were written after the call.
- Range deletes have their own threads, so that blocked calls cannot use up that timeout.
- Scans and feeds cross threads once per page. A feed and `wait_for_erasure` return to the loop between attempts, so a cancellation ends them.

| Client µs per call; two runs of `benchmarks/python_client.py` on two cores shared with five nodes | Get | Put | 1,000 rows |
|---|---|---|---|
| Synchronous | 86-90 | 139-145 | 1,961-2,008 |
| asyncio, one task | 240-278 | 297-336 | 2,190-2,443 |
| asyncio, 64 tasks | 276-366 | 343-403 | 2,466-2,866 |

The hand-off costs 150 to 190 µs. A get is still cheaper than one synchronous gRPC call was.
