"""What a session has received. The token's format and limits are those of the Go client."""

import base64
import binascii
import threading
from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import groupby, pairwise

from google.protobuf.message import DecodeError, Message

from tidemark._errors import InvalidArgumentError, PreconditionFailedError
from tidemark.proto import feed_pb2, kv_pb2, purges_pb2

_MAX_SEGMENT_COUNT, _MAX_BOUND_BYTES, _MAX_TOKEN_LENGTH = 2048, 128, 3800

# A start key, and the lowest timestamp at which the session may read the keys up to the next start.
_Segment = tuple[bytes, int]


def _get_start(segment: _Segment) -> bytes:
    return segment[0]


def _join_segments(segments: Iterable[_Segment], min_timestamp: int = 0) -> list[_Segment]:
    """Raise segments to min_timestamp, and join the neighbors that then have the same timestamp."""
    return [(next(group)[0], timestamp) for timestamp, group in groupby(segments, lambda segment: max(segment[1], min_timestamp))]


def _coarsen_segments(segments: list[_Segment]) -> list[_Segment]:
    timestamps = sorted({timestamp for _, timestamp in segments})
    return _join_segments(segments, timestamps[len(timestamps) // 2])


def _get_prefix_end(prefix: bytes) -> bytes:
    stripped = prefix.rstrip(b"\xff")
    return stripped and stripped[:-1] + bytes([stripped[-1] + 1])


class SessionToken:
    """Maps keys to timestamps. No operation lowers one, so it stays within its limits by raising some. Thread-safe."""

    def __init__(self, cluster_id: int) -> None:
        self._cluster_id, self._lock = cluster_id, threading.Lock()
        self._segments: list[_Segment] = [(b"", 0)]

    def _find_segments(self, start: bytes, end: bytes) -> tuple[int, int]:
        """Return the range of the segments that overlap a span. An empty end means no bound."""
        first_index = bisect_right(self._segments, start, key=_get_start) - 1
        return first_index, max(bisect_left(self._segments, end, key=_get_start), first_index + 1) if end else len(self._segments)

    def create_field(self, start: bytes, end: bytes) -> kv_pb2.SessionRead:
        """Return the field that makes a read of the span a session read."""
        with self._lock:
            first_index, end_index = self._find_segments(start, end)
            min_timestamp = max(timestamp for _, timestamp in self._segments[first_index:end_index])
        return kv_pb2.SessionRead(cluster_id=self._cluster_id, min_timestamp=min_timestamp)

    def raise_span(self, start: bytes, end: bytes, timestamp: int) -> None:
        start, end = start[:_MAX_BOUND_BYTES], end if len(end) <= _MAX_BOUND_BYTES else _get_prefix_end(end[:_MAX_BOUND_BYTES])
        with self._lock:
            segments = self._segments
            first_index, end_index = self._find_segments(start, end)
            before = segments[max(first_index - 1, 0) : first_index + (segments[first_index][0] < start)]
            raised = [(max(key, start), max(old, timestamp)) for key, old in segments[first_index:end_index]]
            after = segments[end_index : end_index + 1]
            if end and not (after and after[0][0] == end):
                after.insert(0, (end, segments[end_index - 1][1]))
            segments[max(first_index - 1, 0) : end_index + 1] = _join_segments(before + raised + after)
            while len(self._segments) > _MAX_SEGMENT_COUNT:
                self._segments = _coarsen_segments(self._segments)

    def _raise_all(self, spans: Iterable[kv_pb2.Span], keys: Iterable[bytes], timestamp: int) -> None:
        for span in spans:
            self.raise_span(span.start, span.end, timestamp)
        for key in keys:
            self.raise_span(key, key + b"\x00", timestamp)

    def observe_request(self, request: Message, timestamp: int) -> None:
        """Raise the keys of request to the timestamp of its result, or of its failed precondition."""
        match request:
            case kv_pb2.GetRequest():
                self._raise_all((), [request.key], timestamp)
            case kv_pb2.ScanRequest() | feed_pb2.WatchRequest():
                self._raise_all([request.span], (), timestamp)
            case kv_pb2.MultiGetRequest():
                self._raise_all((), request.keys, timestamp)
            case kv_pb2.MultiScanRequest():
                self._raise_all(request.spans, (), timestamp)
            case kv_pb2.WriteRequest():
                conditions = (request.precondition, *request.preconditions)
                self._raise_all(request.range_deletes, (condition.key for condition in conditions if condition.key), timestamp)
                for mutation in request.mutations:  # The placeholder in a stamped key is above any timestamp.
                    is_stamped = mutation.computation.HasField("key_timestamp_offset")
                    start = mutation.key[: mutation.computation.key_timestamp_offset] if is_stamped else mutation.key
                    self.raise_span(start, mutation.key + b"\x00", timestamp)

    def observe_response(self, request: Message, response: Message) -> None:
        match response:
            case purges_pb2.ListPurgesResponse():
                for receipt in response.purges:
                    self.observe_response(request, receipt)
            case purges_pb2.Purge():
                if response.state != purges_pb2.PURGE_STATE_GIVEN_UP:  # Such a purge may have committed only on a predecessor.
                    self._raise_all(response.spans, response.keys, response.commit_timestamp)
            case feed_pb2.WatchResponse():
                for change in response.changes:
                    self._raise_all([change.span] if change.HasField("span") else (), [change.key] if change.key else (), change.timestamp)
                self.observe_request(request, response.resolved_timestamp)
            case _:
                self.observe_request(request, max(getattr(response, name, 0) for name in ("commit_timestamp", "read_timestamp")))

    def encode_token(self) -> str:
        with self._lock:
            segments = list(self._segments)
        while True:
            message = kv_pb2.SessionToken(cluster_id=self._cluster_id)
            message.segments.extend(kv_pb2.SessionToken.Segment(start=start, min_timestamp=timestamp) for start, timestamp in segments)
            if len(text := base64.urlsafe_b64encode(message.SerializeToString()).rstrip(b"=")) <= _MAX_TOKEN_LENGTH:
                return text.decode()
            segments = _coarsen_segments(segments)

    def merge_token(self, text: str) -> None:
        if len(text) > _MAX_TOKEN_LENGTH:
            raise InvalidArgumentError(f"the session token has {len(text)} characters, expected at most {_MAX_TOKEN_LENGTH}")
        try:
            message = kv_pb2.SessionToken.FromString(base64.b64decode(text + "=" * (-len(text) % 4), b"-_", validate=True))
        except (binascii.Error, ValueError, DecodeError) as error:
            raise InvalidArgumentError(f"decode the session token: {error}") from None
        starts = [segment.start for segment in message.segments]
        if starts[:1] != [b""] or any(left >= right for left, right in pairwise(starts)):
            raise InvalidArgumentError(f"the session token has {len(starts)} segments, expected ascending keys after an empty one")
        if message.cluster_id != self._cluster_id:
            raise PreconditionFailedError(f"the session token is from cluster {message.cluster_id}, expected cluster {self._cluster_id}")
        for segment, end in zip(message.segments, [*starts[1:], b""], strict=True):
            self.raise_span(segment.start, end, segment.min_timestamp)
