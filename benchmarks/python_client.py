"""Times the Python client with one caller, and the asyncio client with 1 and 64. Usage: python benchmarks/python_client.py ENDPOINT..."""

import asyncio
import sys
import time
from collections.abc import Awaitable, Callable

from tidemark import Batch, Client, Span, aio

DURATION_SECONDS = 1.5


def measure_operation(name: str, call: Callable[[], object]) -> None:
    call_count, start_time, start_cpu_time = 0, time.monotonic(), time.process_time()
    while time.monotonic() - start_time < DURATION_SECONDS:
        call()
        call_count += 1
    print_result(name, call_count, start_time, start_cpu_time)


def print_result(name: str, call_count: int, start_time: float, start_cpu_time: float) -> None:
    elapsed = time.monotonic() - start_time
    print(f"{name}: {call_count / elapsed:.0f} calls/s, {1e6 * (time.process_time() - start_cpu_time) / call_count:.0f} client-us/call")


async def measure_tasks(name: str, task_count: int, call: Callable[[], Awaitable[object]]) -> None:
    start_time, start_cpu_time = time.monotonic(), time.process_time()

    async def repeat_call() -> int:
        call_count = 0
        while time.monotonic() - start_time < DURATION_SECONDS:
            await call()
            call_count += 1
        return call_count

    call_count = sum(await asyncio.gather(*(repeat_call() for _ in range(task_count))))
    print_result(f"asyncio-{task_count}-{name}", call_count, start_time, start_cpu_time)


async def measure_asyncio() -> None:
    async with await aio.connect(sys.argv[1:]) as client:
        for task_count in (1, 64):
            await measure_tasks("get", task_count, lambda: client.get(keys[0]))
            await measure_tasks("scan-1000", task_count, lambda: client.scan_page(span))
            await measure_tasks("put", task_count, lambda: client.put(("benchmark", 13), value))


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
asyncio.run(measure_asyncio())
