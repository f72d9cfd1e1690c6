"""The events of a change feed."""

import math
import time
from collections.abc import Generator
from contextlib import closing
from dataclasses import dataclass
from itertools import islice
from typing import cast

from tidemark._binding import Binding
from tidemark._connection import Connection
from tidemark._errors import ClusterReplacedError, TidemarkError
from tidemark._retry import CLUSTER_MISMATCH, AttemptError, Retry
from tidemark._session import SessionToken
from tidemark._types import Span, decode_span
from tidemark.proto import feed_pb2, kv_pb2

# Even a stalled feed has a response every three seconds. A slow link needs longer for a large one, so this doubles
# after each stream that has begun, and has then timed out without advancing the feed.
_SILENCE_SECONDS = 6.0


@dataclass(frozen=True, slots=True)
class PutEvent:
    """origin is the timestamp that reads return. It differs from timestamp only for a loaded row."""

    timestamp: int
    key: bytes
    value: bytes
    origin: int


@dataclass(frozen=True, slots=True)
class DeleteEvent:
    timestamp: int
    key: bytes


@dataclass(frozen=True, slots=True)
class DeleteRangeEvent:
    """Removes the rows in span that have a lower timestamp and an origin at or below cutoff. One purge's events share purge_id."""

    timestamp: int
    span: Span
    cutoff: int
    purge_id: str


@dataclass(frozen=True, slots=True)
class ResolvedEvent:
    """No later event has a timestamp at or below this one."""

    timestamp: int
    cluster_id: int


Event = PutEvent | DeleteEvent | DeleteRangeEvent | ResolvedEvent


def _decode_change(change: feed_pb2.Change) -> Event:
    if change.HasField("span"):
        return DeleteRangeEvent(change.timestamp, decode_span(change.span), change.cutoff, change.purge_id)
    if change.delete:
        return DeleteEvent(change.timestamp, change.key)
    return PutEvent(change.timestamp, change.key, change.value, change.origin)


def read_events(
    connection: Connection, request: feed_pb2.WatchRequest, timeout: float, binding: Binding, token: SessionToken | None = None
) -> Generator[list[Event], None, None]:
    """Yield the events of each response, and none after each failure. This advances request.

    timeout limits the start, and the time for which only other clusters answer, as after a restore.
    """
    retry, resolved, mismatch_deadline = Retry(timeout, binding), 0, math.inf
    silence_timeout = _SILENCE_SECONDS
    for index in connection.cycle_endpoints():
        start, response_time = resolved, math.inf
        try:
            stream = connection.read_stream(
                index, "Feed/Watch", request, feed_pb2.WatchResponse, silence_timeout=silence_timeout, binding=binding
            )
            with closing(stream) as responses:
                for response in responses:
                    events, mismatch_deadline = list(map(_decode_change, response.changes)), math.inf
                    if response.resolved_timestamp > resolved:
                        resolved = request.from_timestamp = response.resolved_timestamp
                        retry = Retry(math.inf, binding)
                        events.append(ResolvedEvent(resolved, response.cluster_id))
                    binding.observe_timestamp(max((event.timestamp for event in events), default=0))
                    if token is not None:
                        token.observe_response(request, response)
                    yield events
                    response_time = time.monotonic()
        except AttemptError as failure:
            if resolved != start:
                silence_timeout = _SILENCE_SECONDS
            elif time.monotonic() - response_time >= silence_timeout:
                silence_timeout *= 2
            if CLUSTER_MISMATCH in str(failure):
                mismatch_deadline = min(mismatch_deadline, time.monotonic() + timeout)
                if time.monotonic() > mismatch_deadline:
                    raise ClusterReplacedError(str(failure)) from None
            elif failure.code != kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN:
                mismatch_deadline = math.inf
            retry.wait_after_failure(failure)
            yield []
        else:
            return


def flatten_events(responses: Generator[list[Event], None, None]) -> Generator[Event, None, None]:
    with closing(responses):
        for events in responses:
            yield from events


def start_events(events: Generator[Event, None, None]) -> Generator[Event, None, None]:
    """Return events once it has begun. The result raises a failure of the start when it is iterated."""

    def read_ahead() -> Generator[Event | None, None, None]:
        with closing(events):
            try:
                first = list(islice(events, 1))
            except TidemarkError:
                yield None
                raise
            yield None
            yield from first
            yield from events

    next(started := read_ahead())
    return cast("Generator[Event, None, None]", started)
