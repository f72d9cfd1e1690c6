"""A feed that a thread reads for an event loop."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Generator
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import datetime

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
            start.is_finished.set()

        binding.feed_starts.add(start)
        self._start = self._executor.submit(_fetch_start, self._open_feed)
        self._start.add_done_callback(lambda _: finish_start())
        self._finish_start = finish_start

    async def read_events(self) -> AsyncGenerator[Event, None]:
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


def _read_response(responses: Generator[list[Event], None, None]) -> list[Event] | None:
    return next(responses, None)


def _fetch_start(open_feed: OpenFeed) -> int:
    responses = open_feed(None)
    try:
        return next(filter(None, responses))[0].timestamp
    finally:
        responses.close()
