"""Frequent calls move from gRPC to the client stream."""

import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import Cluster, run_command, start_cluster

import tidemark
from tidemark import Client, Span
from tidemark._endpoint import Endpoint
from tidemark._retry import AttemptError
from tidemark.proto import kv_pb2


def open_stream(client: Client) -> Endpoint:
    """Return the client's endpoint once it has an idle stream."""
    deadline = time.monotonic() + 120
    while not (endpoint := client._connection._endpoints[client._connection._preference.index]).streams._idle_streams:
        assert time.monotonic() < deadline
        client.get(b"stream")
    return endpoint


@contextmanager
def pause_node(cluster: Cluster, address: str) -> Iterator[None]:
    process_id = cluster.process_ids[cluster.addresses.index(address)]
    os.kill(process_id, signal.SIGSTOP)
    try:
        while any("\nState:\tT" not in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/status")):
            time.sleep(0.001)
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def test_stream_and_grpc_give_the_same_answers(cluster: Cluster, client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(open_stream(client), "get_method", lambda method: pytest.fail(f"{method} used gRPC"))
    keys, span = [b"stream/a", b"stream/b", b"stream/c"], Span.from_prefix(b"stream/")
    for key, value in zip(keys, [b"", b"small", os.urandom(1 << 19)], strict=True):
        client.put(key, value)
    timestamp = client.scan_page(span).read_timestamp

    def read_all(reader: Client) -> list[object]:
        return [
            *(reader.get(key, read_timestamp=timestamp) for key in [*keys, b"stream/absent"]),
            *(reader.scan_page(span, limit=limit, read_timestamp=timestamp) for limit in (1, 10)),
            reader.multi_get([*keys, b"absent"], read_timestamp=timestamp),
            reader.count_rows(span, read_timestamp=timestamp),
        ]

    with Client(cluster.addresses) as unary:
        expected = read_all(unary)
    assert expected[-1] == len(keys)
    assert read_all(client) == expected


def test_stream_reports_errors_and_serves_only_its_cluster(client: Client) -> None:
    streams = open_stream(client).streams
    assert streams.call_method("KeyValue/Get", kv_pb2.GetRequest(key=b"stream"), 60, client.cluster_id ^ 1) is None
    with pytest.raises(AttemptError) as raised:
        streams.call_method("KeyValue/Get", kv_pb2.GetRequest(), 60, client.cluster_id)
    assert raised.value.code == kv_pb2.ERROR_CODE_INVALID_ARGUMENT


def test_late_response_answers_no_later_call(cluster: Cluster, client: Client) -> None:
    client.put(b"stream-late", b"late")
    endpoint = open_stream(client)
    with pause_node(cluster, endpoint.address), pytest.raises(AttemptError) as raised:
        endpoint.streams.call_method("KeyValue/Get", kv_pb2.GetRequest(key=b"stream-late"), 0.05, client.cluster_id)
    assert raised.value.code == kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN
    assert client.get(b"stream-absent") is None


def test_write_leaves_a_paused_node(cluster: Cluster, client: Client) -> None:
    with pause_node(cluster, open_stream(client).address):
        client.put(b"stream-paused", b"value")
    assert client.get(b"stream-paused") is not None


def test_close_ends_a_call_on_a_stream(cluster: Cluster, client: Client) -> None:
    endpoint = open_stream(client)
    with ThreadPoolExecutor() as executor, pause_node(cluster, endpoint.address):
        result = executor.submit(endpoint.streams.call_method, "KeyValue/Get", kv_pb2.GetRequest(key=b"stream"), 600, client.cluster_id)
        while endpoint.streams._idle_streams:
            time.sleep(0.001)
        client.close()
        assert isinstance(result.exception(60), AttemptError)
    assert not endpoint.streams._streams


def test_threads_get_their_own_responses(client: Client) -> None:
    def check_key(thread_index: int) -> None:
        for index in range(100):
            client.put(("stream", thread_index), expected := bytes([thread_index, index]))
            row = client.get(("stream", thread_index))
            assert row is not None and row.value == expected

    open_stream(client)
    with ThreadPoolExecutor(12) as executor:
        list(executor.map(check_key, range(12)))


def test_stream_uses_mutual_tls(binary: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    certs = tmp_path / "certs"
    for arguments in (["create-ca"], ["create-node", "127.0.0.1"], ["create-client", "admin"]):
        run_command(binary, "cert", *arguments, "--certs-dir", certs)
    with (
        start_cluster(binary, tmp_path / "cluster", "--nodes=1", "--certs-dir", certs) as cluster,
        Client(cluster.addresses, credentials=tidemark.load_credentials(certs, "admin")) as client,
    ):
        monkeypatch.setattr(open_stream(client), "get_method", lambda method: pytest.fail(f"{method} used gRPC"))
        client.put(b"key", expected := os.urandom(100_000))
        row = client.get(b"key")
        assert row is not None and row.value == expected
