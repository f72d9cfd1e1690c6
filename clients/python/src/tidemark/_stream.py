"""The client stream (docs/internals/formats/client-stream.md) serves frequent reads and writes for a fraction of gRPC's CPU time."""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from google.protobuf.message import DecodeError, Message

from tidemark._retry import AttemptError
from tidemark.proto import kv_pb2

PREFIX, ALPN_PROTOCOL = b"TMS1", "tidemark-stream-1"
HANDSHAKE_SECONDS = 10.0
MAX_MESSAGE_BYTES = 17 << 20
# The field of Request for each method that the stream serves.
REQUEST_FIELDS = {"KeyValue/Write": "write", "KeyValue/Get": "get", "KeyValue/Scan": "scan", "KeyValue/MultiGet": "multi_get"}
# A handshake costs as much as this many calls save.
CALLS_PER_HANDSHAKE = 32
_MAX_STREAM_COUNT = 8
# A stream has no pings, so an older one may have been dropped silently.
_MAX_IDLE_SECONDS = 5.0
_FAILED_HANDSHAKE_DELAY_SECONDS = 30.0
_HEADER_BYTES, _RECEIVE_BYTES = 4, 64 << 10


class Stream:
    """A connection with one request at a time. It is unusable after an exception."""

    def __init__(self, connected: socket.socket) -> None:
        self.socket = connected
        self.cluster_id = 0
        self.last_use_time = time.monotonic()
        self._input = bytearray()

    def exchange_messages(self, message: bytes, deadline: float) -> bytes:
        """Send message, and return the next one of the node. deadline is a value of time.monotonic."""
        self._set_deadline(deadline)
        self.socket.sendall(len(message).to_bytes(_HEADER_BYTES) + message)
        return self.receive_message(deadline)

    def receive_message(self, deadline: float) -> bytes:
        length = int.from_bytes(self._receive_bytes(_HEADER_BYTES, deadline))
        if length > MAX_MESSAGE_BYTES:
            raise ConnectionError(f"stream message has {length} bytes, above the limit of {MAX_MESSAGE_BYTES}")
        return self._receive_bytes(length, deadline)

    def _receive_bytes(self, byte_count: int, deadline: float) -> bytes:
        while len(self._input) < byte_count:
            self._set_deadline(deadline)
            received = self.socket.recv(_RECEIVE_BYTES)
            if not received:
                raise ConnectionError("the connection was closed")
            self._input += received
        result = bytes(self._input[:byte_count])
        del self._input[:byte_count]
        return result

    def _set_deadline(self, deadline: float) -> None:
        timeout = deadline - time.monotonic()
        if timeout <= 0:
            raise TimeoutError("timed out")
        self.socket.settimeout(timeout)


class StreamPool:
    """The streams to one address. No call waits for one: it uses gRPC meanwhile, and always behind a gRPC proxy. Thread-safe."""

    def __init__(self, address: str, connect_socket: Callable[[], socket.socket]) -> None:
        self._address, self._connect_socket = address, connect_socket
        self._lock = threading.Lock()
        self._streams: set[Stream] = set()
        # In the order of their last use.
        self._idle_streams: list[Stream] = []
        self._handshake: threading.Thread | None = None
        self._missed_call_count = 0
        self._last_miss_time = self._next_handshake_time = 0.0
        self._is_closed = False

    def call_method(self, method: str, request: Message, timeout: float, cluster_id: int) -> bytes | None:
        """Return the encoded response of the gRPC method, or None if nothing was sent. Raise AttemptError."""
        stream = self._take_stream(cluster_id) if method in REQUEST_FIELDS else None
        if stream is None:
            return None
        is_reusable = False
        try:
            batch = kv_pb2.RequestBatch()
            getattr(batch.requests.add(), REQUEST_FIELDS[method]).CopyFrom(request)
            encoded = stream.exchange_messages(batch.SerializeToString(), time.monotonic() + timeout)
            (response,) = kv_pb2.ResponseBatch.FromString(encoded).responses
            is_reusable = True
        except (OSError, DecodeError, ValueError) as error:
            raise AttemptError(kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, f"{self._address}: {error}") from None
        finally:
            self._release_stream(stream, is_reusable)
        return _convert_response(method, response)

    def close(self) -> None:
        """End the calls in progress too."""
        with self._lock:
            self._is_closed = True
            self._close_idle_streams()
            for stream in self._streams:
                with suppress(OSError):
                    socket.socket.shutdown(stream.socket, socket.SHUT_RDWR)  # That of SSLSocket would disable TLS first.

    def _take_stream(self, cluster_id: int) -> Stream | None:
        now = time.monotonic()
        with self._lock:
            idle_streams = self._idle_streams
            while idle_streams and now - idle_streams[0].last_use_time > _MAX_IDLE_SECONDS:
                self._close_stream(idle_streams.pop(0))
            if idle_streams and idle_streams[-1].cluster_id == cluster_id:
                return idle_streams.pop()
            self._missed_call_count = self._missed_call_count + 1 if now - self._last_miss_time <= _MAX_IDLE_SECONDS else 1
            self._last_miss_time = now
            is_needed = self._missed_call_count >= CALLS_PER_HANDSHAKE and len(self._streams) < _MAX_STREAM_COUNT
            if is_needed and self._handshake is None and now >= self._next_handshake_time:
                self._handshake = threading.Thread(target=self._open_stream, daemon=True)
                self._handshake.start()
            return None

    def _release_stream(self, stream: Stream, is_reusable: bool) -> None:
        with self._lock:
            if is_reusable and not self._is_closed:
                stream.last_use_time = time.monotonic()
                self._streams.add(stream)
                self._idle_streams.append(stream)
            else:
                self._close_stream(stream)
                self._close_idle_streams()  # They probably have the same fault.

    def _close_idle_streams(self) -> None:
        while self._idle_streams:
            self._close_stream(self._idle_streams.pop())

    def _close_stream(self, stream: Stream) -> None:
        self._streams.discard(stream)
        stream.socket.close()

    def _open_stream(self) -> None:
        stream, is_open = None, False
        with suppress(OSError, DecodeError, ValueError):  # gRPC reports any such fault that affects the calls.
            stream, deadline = Stream(self._connect_socket()), time.monotonic() + HANDSHAKE_SECONDS
            refusal = stream.exchange_messages(b"", deadline)
            if not refusal:
                stream.cluster_id = kv_pb2.GetRoutesResponse.FromString(stream.receive_message(deadline)).cluster_id
                is_open = True
        if stream is not None:
            self._release_stream(stream, is_open)
        with self._lock:
            self._handshake, self._missed_call_count = None, 0
            self._next_handshake_time = 0.0 if is_open else time.monotonic() + _FAILED_HANDSHAKE_DELAY_SECONDS


def _convert_response(method: str, response: kv_pb2.Response) -> bytes:
    if response.HasField("error"):
        raise AttemptError.from_message(response.error)
    page = response.scan
    result: Message
    match REQUEST_FIELDS[method]:
        case "scan":
            remaining_span = page.remaining_span if page.HasField("remaining_span") else None
            result = kv_pb2.ScanResponse(read_timestamp=page.read_timestamp, remaining_span=remaining_span, row_count=page.row_count)
        case "multi_get":
            result = kv_pb2.MultiGetResponse(read_timestamp=page.read_timestamp)
        case field:
            result = getattr(response, field)
    return page.encoded_rows + result.SerializeToString()
