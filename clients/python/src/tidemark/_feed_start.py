"""The start of a feed whose call cannot wait for it."""

from google.protobuf.message import Message

from tidemark.proto import kv_pb2


class FeedStart:
    """The client's later calls can overtake the request of a feed. The feed then begins at the earliest of them in its span."""

    def __init__(self, span: kv_pb2.Span) -> None:
        self._span = span
        # The feed must have every change above each of these.
        self.timestamps: list[int] = []

    def observe_call(self, request: Message, response: Message) -> None:
        spans: list[kv_pb2.Span] = []
        match request, response:
            case kv_pb2.WriteRequest() as write, kv_pb2.WriteResponse(commit_timestamp=timestamp, already_run=False) if timestamp:
                keys, spans, timestamp = [mutation.key for mutation in write.mutations], list(write.range_deletes), timestamp - 1
            case kv_pb2.GetRequest(read_timestamp=0, key=key), kv_pb2.GetResponse(read_timestamp=timestamp):
                keys = [key]
            case kv_pb2.MultiGetRequest(read_timestamp=0) as read, kv_pb2.MultiGetResponse(read_timestamp=timestamp):
                keys = list(read.keys)
            case kv_pb2.ScanRequest(read_timestamp=0, span=span), kv_pb2.ScanResponse(read_timestamp=timestamp):
                keys, spans = [], [span]
            case _:
                return
        spans += (kv_pb2.Span(start=key, end=key + b"\0") for key in keys)
        if timestamp < min(self.timestamps, default=2**64) and any(self._overlaps_span(span) for span in spans):
            self.timestamps.append(timestamp)

    def _overlaps_span(self, span: kv_pb2.Span) -> bool:
        return (not span.end or self._span.start < span.end) and (not self._span.end or span.start < self._span.end)
