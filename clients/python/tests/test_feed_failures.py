"""Feeds against scripted nodes."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import islice

import grpc
import pytest
from conftest import prefer_first_endpoint

import tidemark
from tidemark import ResolvedEvent
from tidemark._connection import Connection
from tidemark._feed import flatten_events, read_events
from tidemark.proto import feed_pb2

Handler = Callable[[bytes, grpc.ServicerContext], Iterator[bytes]]
Connect = Callable[..., Connection]
CLUSTER_ID, TIMESTAMP = 7, 1_800_000_000 * 10**9
MAX_STREAM_COUNT = 4


@pytest.fixture
def connect() -> Iterator[Connect]:
    """Return a function that starts a node for each handler of Watch."""
    with ExitStack() as stack:

        def start_nodes(*handlers: Handler) -> Connection:
            addresses = []
            for handler in handlers:
                methods = {"Watch": grpc.unary_stream_rpc_method_handler(handler)}
                server = grpc.server(
                    ThreadPoolExecutor(16),
                    [grpc.method_handlers_generic_handler("tidemark.v1.Feed", methods)],
                    options=[("grpc.max_concurrent_streams", MAX_STREAM_COUNT)],
                )
                addresses.append(f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")
                server.start()
                stack.callback(server.stop, None)
            return stack.enter_context(closing(Connection(addresses, None, CLUSTER_ID)))

        yield start_nodes


def resolve_timestamp(_request: bytes, _context: grpc.ServicerContext) -> Iterator[bytes]:
    yield feed_pb2.WatchResponse(resolved_timestamp=TIMESTAMP, cluster_id=CLUSTER_ID).SerializeToString()


def test_feed_orders_later_writes_after_its_timestamps(connect: Connect) -> None:
    connection = connect(resolve_timestamp)
    assert next(flatten_events(read_events(connection, feed_pb2.WatchRequest(), 60, connection.binding))).timestamp == TIMESTAMP
    assert connection.binding.highest_timestamp == TIMESTAMP


def test_feed_leaves_a_node_that_other_calls_prefer(connect: Connect) -> None:
    def refuse_feed(_request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        context.abort(grpc.StatusCode.UNAVAILABLE, "the node reaches only 1 of its 4 peers")
        yield b""

    connection = connect(refuse_feed, resolve_timestamp)
    prefer_first_endpoint(connection)
    events = []
    for response in islice(read_events(connection, feed_pb2.WatchRequest(), 60, connection.binding), 4):
        prefer_first_endpoint(connection)  # As after another thread's get.
        events += response
    assert events == [ResolvedEvent(TIMESTAMP, CLUSTER_ID)]


def test_feed_ends_once_only_another_cluster_answers(connect: Connect) -> None:
    def replace_cluster(request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        if not feed_pb2.WatchRequest.FromString(request).from_timestamp:
            yield from resolve_timestamp(request, context)
        context.abort(grpc.StatusCode.UNAVAILABLE, "the address belongs to cluster 8, expected cluster 7")

    connection = connect(replace_cluster)
    with pytest.raises(tidemark.ClusterReplacedError):
        list(islice(read_events(connection, feed_pb2.WatchRequest(), 0.1, connection.binding), 20))


def test_feed_waits_longer_for_a_response_that_has_timed_out(connect: Connect, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tidemark._feed._SILENCE_SECONDS", 0.2)

    def send_slowly(request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        yield from resolve_timestamp(request, context)
        time.sleep(0.5)
        yield feed_pb2.WatchResponse(resolved_timestamp=TIMESTAMP + 1, cluster_id=CLUSTER_ID).SerializeToString()

    connection = connect(send_slowly)
    responses = islice(read_events(connection, feed_pb2.WatchRequest(), 60, connection.binding), 30)
    assert [ResolvedEvent(TIMESTAMP + 1, CLUSTER_ID)] in responses


def test_feeds_leave_streams_for_other_feeds_and_calls(connect: Connect, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tidemark._endpoint._MAX_CHANNEL_STREAM_COUNT", MAX_STREAM_COUNT, raising=False)
    is_finished = threading.Event()

    def stay_open(request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        yield from resolve_timestamp(request, context)
        is_finished.wait(120)

    connection = connect(stay_open)
    feeds = [flatten_events(read_events(connection, feed_pb2.WatchRequest(), 20, connection.binding)) for _ in range(2 * MAX_STREAM_COUNT)]
    try:
        assert [next(feed).timestamp for feed in feeds] == [TIMESTAMP] * len(feeds)
        with pytest.raises(grpc.RpcError, match="UNIMPLEMENTED"):
            connection._endpoints[0].get_method("KeyValue/Get")(b"", timeout=20)
    finally:
        is_finished.set()
