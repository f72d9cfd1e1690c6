"""The start of a feed whose call cannot wait for it."""

import asyncio
from collections.abc import Sequence
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress

from google.protobuf.message import Message

from tidemark._errors import UnavailableError
from tidemark.proto import kv_pb2


class FeedStart:
    """The client's later reads, writes and timestamps of span wait for it, so that they cannot overtake its request."""

    def __init__(self, span: kv_pb2.Span) -> None:
        self._span = span
        # It is done once the start is fixed or has failed, or the feed is closed.
        self.finished: Future[None] = Future()
        self.finished.set_running_or_notify_cancel()  # A waiter cannot cancel a running future.

    def release_calls(self) -> None:
        with suppress(InvalidStateError):
            self.finished.set_result(None)

    def overlaps_request(self, request: Message) -> bool:
        spans: list[kv_pb2.Span] = []
        match request:
            case kv_pb2.WriteRequest() as write:
                keys, spans = [mutation.key for mutation in write.mutations], list(write.range_deletes)
                spans += [_bound_stamped_key(put) for put in write.mutations if put.computation.HasField("key_timestamp_offset")]
            case kv_pb2.GetTimestampRequest() as cutoff:
                keys, spans = [], list(cutoff.spans)
            case kv_pb2.GetRequest(read_timestamp=0, key=key):
                keys = [key]
            case kv_pb2.MultiGetRequest(read_timestamp=0) as read:
                keys = list(read.keys)
            case kv_pb2.MultiScanRequest(read_timestamp=0) as scan:
                keys, spans = [], list(scan.spans)
            case kv_pb2.ScanRequest(read_timestamp=0, span=span):
                keys, spans = [], [span]
            case _:
                return False
        return any(self._overlaps_span(key, key + b"\0") for key in keys) or any(
            self._overlaps_span(span.start, span.end) for span in spans
        )

    def _overlaps_span(self, start: bytes, end: bytes) -> bool:
        return (not end or self._span.start < end) and (not self._span.end or start < self._span.end)


def _bound_stamped_key(put: kv_pb2.Mutation) -> kv_pb2.Span:
    """Return a span with every final key of put. Its placeholder is above any timestamp."""
    return kv_pb2.Span(start=put.key[: put.computation.key_timestamp_offset], end=put.key)


class FeedStartPendingError(UnavailableError):
    """Ends a call before its first read or write, so that it can wait for starts without a thread, and then run again."""

    def __init__(self, starts: Sequence[FeedStart]) -> None:
        super().__init__("the call was not sent, because a feed of its keys has not started")
        self._starts = starts

    async def wait_for_starts(self, timeout: float) -> None:
        try:
            async with asyncio.timeout(timeout):
                for start in self._starts:
                    await asyncio.wrap_future(start.finished)
        except TimeoutError:
            error = UnavailableError(*self.args)
            error.cutoff = self.cutoff
            raise error from None


def check_feed_starts(starts: Sequence[FeedStart], request: Message) -> None:
    """Raise FeedStartPendingError if request must wait for any of starts."""
    if pending := [start for start in starts if not start.finished.done() and start.overlaps_request(request)]:
        raise FeedStartPendingError(pending)
