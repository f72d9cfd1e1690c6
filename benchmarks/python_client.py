"""Times the Python client with one caller. Usage: python benchmarks/python_client.py ENDPOINT..."""

import sys
import time
from collections.abc import Callable

from tidemark import Batch, Client, Span

DURATION_SECONDS = 1.5


def measure_operation(name: str, call: Callable[[], object]) -> None:
    call_count, start_time, start_cpu_time = 0, time.monotonic(), time.process_time()
    while (elapsed := time.monotonic() - start_time) < DURATION_SECONDS:
        call()
        call_count += 1
    print(f"{name}: {call_count / elapsed:.0f} calls/s, {1e6 * (time.process_time() - start_cpu_time) / call_count:.0f} client-us/call")


with Client(sys.argv[1:]) as client:
    keys, value, batch = [("benchmark", 12, "general", index) for index in range(1000)], bytes(200), Batch()
    for key in keys:
        batch.put(key, value)
    client.write(batch)
    span = Span.from_tuple(("benchmark", 12, "general"))
    measure_operation("get", lambda: client.get(keys[0]))
    measure_operation("multi-get-100", lambda: client.multi_get(keys[:100]))
    measure_operation("scan-50", lambda: client.scan_page(span, limit=50, reverse=True))
    measure_operation("scan-1000", lambda: client.scan_page(span))
    measure_operation("put", lambda: client.put(("benchmark", 13), value))
    measure_operation("delete-range", lambda: client.delete_range(Span.from_tuple(("benchmark", 14))))
