"""The start of a feed whose call cannot wait for it."""

import threading

from google.protobuf.message import Message

from tidemark.proto import kv_pb2


class FeedStart:
    """The client's later reads and writes of span wait for it, so that they cannot overtake its request."""

    def __init__(self, span: kv_pb2.Span) -> None:
        self._span = span
        # It is set once the start is fixed, or has failed.
        self.is_finished = threading.Event()

    def overlaps_request(self, request: Message) -> bool:
        spans: list[kv_pb2.Span] = []
        match request:
            case kv_pb2.WriteRequest() as write:
                keys, spans = [mutation.key for mutation in write.mutations], list(write.range_deletes)
            case kv_pb2.GetRequest(read_timestamp=0, key=key):
                keys = [key]
            case kv_pb2.MultiGetRequest(read_timestamp=0) as read:
                keys = list(read.keys)
            case kv_pb2.ScanRequest(read_timestamp=0, span=span):
                keys, spans = [], [span]
            case _:
                return False
        return any(self._overlaps_span(key, key + b"\0") for key in keys) or any(
            self._overlaps_span(span.start, span.end) for span in spans
        )

    def _overlaps_span(self, start: bytes, end: bytes) -> bool:
        return (not end or self._span.start < end) and (not self._span.end or start < self._span.end)
