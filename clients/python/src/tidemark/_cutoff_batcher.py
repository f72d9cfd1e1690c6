"""Requests for default cutoffs that concurrent coroutines share."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from tidemark._binding import Binding
from tidemark._errors import CutoffTimeoutError
from tidemark.proto import kv_pb2

# Up to this many purges that begin together have a request each, so that none depends on the shards of another.
_MAX_SEPARATE_COUNT = 8
_MAX_SHARED_COUNT = 512
# A shared request that fails or stalls is divided into this many. Three divisions fit in the timeout, and leave one purge in each.
_PART_COUNT, _STALL_SHARE = 8, 1 / 4

FetchCutoff = Callable[[Sequence[kv_pb2.Span], float, Binding], Awaitable[int]]


@dataclass(frozen=True, slots=True)
class _Waiter:
    spans: Sequence[kv_pb2.Span]
    start_time: float
    result: "asyncio.Future[int]"


class CutoffBatcher:
    """Joins the requests of one cycle of an event loop. A cutoff of their union is a cutoff of each."""

    def __init__(self, fetch_cutoff: FetchCutoff, timeout: float) -> None:
        self._fetch_cutoff, self._timeout = fetch_cutoff, timeout
        self._unsent: dict[tuple[asyncio.AbstractEventLoop, Binding], list[_Waiter]] = {}
        # The loop refers to a task only weakly.
        self._tasks: set[asyncio.Task[None]] = set()

    def request_cutoff(self, spans: Sequence[kv_pb2.Span], start_time: float, binding: Binding) -> "asyncio.Future[int]":
        """The arguments and the result are those of Connection.fetch_cutoff."""
        loop = asyncio.get_running_loop()
        waiter = _Waiter(spans, start_time, loop.create_future())
        if time.monotonic() - start_time > self._timeout / 2:  # Its deadline would apply to the others.
            self._start_requests([waiter], 1, binding)
            return waiter.result
        if (loop, binding) not in self._unsent:
            loop.call_soon(self._send_waiters, loop, binding)
        self._unsent.setdefault((loop, binding), []).append(waiter)
        return waiter.result

    def _send_waiters(self, loop: asyncio.AbstractEventLoop, binding: Binding) -> None:
        waiters = sorted(self._unsent.pop((loop, binding)), key=lambda waiter: waiter.spans[0].start)
        self._start_requests(waiters, 1 if len(waiters) <= _MAX_SEPARATE_COUNT else _MAX_SHARED_COUNT, binding)

    def _start_requests(self, waiters: list[_Waiter], shared_count: int, binding: Binding) -> None:
        for index in range(0, len(waiters), shared_count):
            task = asyncio.create_task(self._fetch_shared_cutoff(waiters[index : index + shared_count], binding))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _fetch_shared_cutoff(self, waiters: list[_Waiter], binding: Binding) -> None:
        """The span of one waiter may be denied, or its shard unavailable. So only the outcome of its own request fails it early."""
        is_divided = False

        def divide_request() -> None:
            nonlocal is_divided
            if len(waiters) > 1 and not is_divided:
                is_divided = True
                self._start_requests(waiters, -(-len(waiters) // _PART_COUNT), binding)

        if not (waiters := [waiter for waiter in waiters if not waiter.result.done()]):
            return
        timer = asyncio.get_running_loop().call_later(self._timeout * _STALL_SHARE, divide_request)
        try:
            spans = [span for waiter in waiters for span in waiter.spans]
            cutoff = await self._fetch_cutoff(spans, min(waiter.start_time for waiter in waiters), binding)
        except Exception as error:
            if not isinstance(error, CutoffTimeoutError):
                divide_request()
            for waiter in waiters:
                if not is_divided and not waiter.result.done():
                    waiter.result.set_exception(error if len(waiters) == 1 else type(error)(*error.args))
        else:
            for waiter in waiters:
                if not waiter.result.done():
                    waiter.result.set_result(cutoff)
        finally:
            timer.cancel()
