"""A feed that a thread reads for an event loop."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import datetime
from typing import Any

from tidemark._binding import Binding
from tidemark._feed import Event
from tidemark._feed_start import FeedStart

OpenFeed = Callable[[int | datetime | None], Generator[list[Event], None, None]]


class ThreadedFeed:
    """open_feed returns the responses above a timestamp."""

    def __init__(self, open_feed: OpenFeed, from_timestamp: int | datetime | None) -> None:
        self._open_feed, self._from_timestamp = open_feed, from_timestamp
        self._executor = ThreadPoolExecutor(1, "tidemark-feed")
        self._start: Future[int] | None = None
        # It releases the calls that wait for the start.
        self._finish_start: Callable[[], None] = lambda: None

    def request_start(self, start: FeedStart, binding: Binding) -> None:
        """Fix the default start now. No stream stays open for it, because the feed may never be read."""

        def finish_start() -> None:
            binding.feed_starts.discard(start)
            start.release_calls()

        binding.feed_starts.add(start)
        self._start = self._executor.submit(_fetch_start, self._open_feed)
        self._start.add_done_callback(lambda _: finish_start())
        self._finish_start = finish_start

    def read_events(self) -> AsyncGenerator[Event, None]:
        return _ClosingGenerator(self._generate_events(), self._finish_start)

    async def _generate_events(self) -> AsyncGenerator[Event, None]:
        responses = None
        try:
            if self._start is not None:
                self._from_timestamp = await asyncio.wrap_future(self._start)
            responses = self._open_feed(self._from_timestamp)
            while (events := await asyncio.wrap_future(self._executor.submit(_read_response, responses))) is not None:
                for event in events:
                    yield event
        finally:
            self._finish_start()
            if responses is not None:
                self._executor.submit(responses.close)
            self._executor.shutdown(wait=False)


class _ClosingGenerator(AsyncGenerator[Event, None]):
    """Calls on_close when events is closed. A generator that has not been iterated would not run its finally clause."""

    def __init__(self, events: AsyncGenerator[Event, None], on_close: Callable[[], None]) -> None:
        self._events, self._on_close = events, on_close

    def __anext__(self) -> Coroutine[Any, Any, Event]:
        return self._events.__anext__()

    def asend(self, value: None) -> Coroutine[Any, Any, Event]:
        return self._events.asend(value)

    def athrow(self, *arguments: Any) -> Coroutine[Any, Any, Event]:
        self._on_close()
        return self._events.athrow(*arguments)

    def aclose(self) -> Coroutine[Any, Any, None]:
        self._on_close()
        return self._events.aclose()


def _read_response(responses: Generator[list[Event], None, None]) -> list[Event] | None:
    return next(responses, None)


def _fetch_start(open_feed: OpenFeed) -> int:
    responses = open_feed(None)
    try:
        return next(filter(None, responses))[0].timestamp
    finally:
        responses.close()
