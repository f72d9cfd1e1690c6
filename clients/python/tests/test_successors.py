"""Scripted and real nodes whose cluster a recovery replaces."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import grpc
import pytest
from conftest import prefer_first_endpoint, run_command, start_cluster

import tidemark
from tidemark import Client, Span
from tidemark._connection import API_VERSION
from tidemark.proto import kv_pb2

TIMESTAMP = 1_800_000_000 * 10**9
SPAN = Span.from_prefix(b"a/")


@dataclass
class Node:
    address: str = ""
    # The last element is the cluster's own ID.
    ancestry: tuple[int, ...] = (7,)
    # The cluster ID, method and request of each accepted call but GetRoutes.
    calls: list[tuple[int, str, bytes]] = field(default_factory=list)
    # It runs after a call was accepted. If it returns True, the response is lost.
    after_call: Callable[[], bool] = lambda: False

    def service(self, details: Any) -> Any:
        return grpc.unary_unary_rpc_method_handler(lambda request, context: self.serve_call(details.method, request, context))

    def serve_call(self, path: str, request: bytes, context: Any) -> bytes:
        *predecessor_ids, cluster_id = self.ancestry
        expected_id, method = int(dict(context.invocation_metadata())["tidemark-cluster-id"]), path.rpartition("/")[2]
        if expected_id not in (0, cluster_id):
            context.abort(grpc.StatusCode.UNAVAILABLE, f"the address belongs to cluster {cluster_id}, expected cluster {expected_id}")
        if method == "GetRoutes":
            routes = kv_pb2.GetRoutesResponse(cluster_id=cluster_id, predecessor_cluster_ids=predecessor_ids, api_version=API_VERSION)
            return routes.SerializeToString()
        self.calls.append((cluster_id, method, request))
        if self.after_call():
            context.abort(grpc.StatusCode.UNAVAILABLE, "the response is lost")
        responses = {
            "GetTimestamp": kv_pb2.GetTimestampResponse(timestamp=TIMESTAMP).SerializeToString(),
            "GetFence": kv_pb2.Fence(token=TIMESTAMP).SerializeToString(),
            "Write": kv_pb2.WriteResponse(commit_timestamp=TIMESTAMP).SerializeToString(),
            "Scan": kv_pb2.ScanResponse(
                read_timestamp=TIMESTAMP, rows=[kv_pb2.Row(key=b"a/1")] * 1000, remaining_span=kv_pb2.Span(start=b"a/2", end=b"a0")
            ).SerializeToString(),
        }
        return responses.get(method, b"")


@pytest.fixture
def nodes() -> Iterator[list[Node]]:
    started = [Node(), Node()]
    servers = [grpc.server(ThreadPoolExecutor(2), handlers=[node]) for node in started]
    for node, server in zip(started, servers, strict=True):
        node.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
    yield started
    for server in servers:
        server.stop(None).wait()


@pytest.fixture(autouse=True)
def extend_cluster_check(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tidemark._connection._CLUSTER_CHECK_SECONDS", 20)


def connect_client(nodes: list[Node], **options: Any) -> Client:
    return Client([node.address for node in nodes], cutoff_timeout=20, **options)


def set_ancestry(nodes: list[Node], *ancestry: int) -> None:
    for node in nodes:
        node.ancestry = ancestry


def list_requests(nodes: list[Node], cluster_id: int) -> list[bytes]:
    return [request for node in nodes for called_id, _, request in node.calls if called_id == cluster_id]


OPERATIONS: dict[str, Callable[[Client], object]] = {
    "put": lambda client: client.put(b"a/1", b""),
    "purge": lambda client: client.delete_range(SPAN),
    "named purge": lambda client: client.delete_range(SPAN, name="job"),
    "sealed purge": lambda client: client.delete_range(SPAN, name="job", seal=True),
    "scan": lambda client: list(client.scan(SPAN, limit=2000)),
    "page": lambda client: client.scan_page(SPAN, limit=2000),
    "count": lambda client: client.count_rows(SPAN),
    "erasure": lambda client: client.wait_for_erasure("id", timeout=60),
}


@pytest.mark.parametrize("operation", OPERATIONS)
def test_open_call_fails_and_sends_nothing_to_the_successor(nodes: list[Node], operation: str) -> None:
    def replace_cluster() -> bool:
        set_ancestry(nodes, 7, 8)
        return operation == "put" and not list_requests(nodes, 8)

    with connect_client(nodes) as client:
        client.put(b"a/0", b"")
        for node in nodes:
            node.after_call = replace_cluster
        with pytest.raises(tidemark.ClusterReplacedError, match="cluster 8 is the successor of cluster 7") as raised:
            OPERATIONS[operation](client)
        assert isinstance(raised.value, tidemark.OutcomeUnknownError)
        assert raised.value.cutoff is None
        client.put(b"a/2", b"")
        assert client.cluster_id == 8
        (request,) = list_requests(nodes, 8)
        assert kv_pb2.WriteRequest.FromString(request).after_timestamp == 0


def test_request_for_a_cutoff_finds_the_successor(nodes: list[Node]) -> None:
    with connect_client(nodes) as client:
        set_ancestry(nodes, 7, 8, 9)
        with pytest.raises(tidemark.ClusterReplacedError):
            client.get_timestamp(SPAN)
        assert client.get_timestamp(SPAN) == TIMESTAMP


@pytest.mark.parametrize("other", [(7,), (20, 21)])
def test_client_ignores_a_predecessor_and_an_unrelated_cluster(nodes: list[Node], other: tuple[int, ...]) -> None:
    set_ancestry(nodes, 7, 8)
    with connect_client(nodes) as client:
        nodes[0].ancestry = other
        prefer_first_endpoint(client._connection)
        client.put(b"a/1", b"")
        assert (client.cluster_id, nodes[0].calls) == (8, [])


@pytest.mark.parametrize("options", [{}, {"cluster_id": 7}, {"cluster_id": 8}])
@pytest.mark.parametrize("index", [0, 1])
def test_new_client_prefers_the_successor(nodes: list[Node], index: int, options: dict[str, int]) -> None:
    nodes[index].ancestry = (7, 8)
    with connect_client(nodes, **options) as client:
        assert client.cluster_id == 8


@pytest.mark.parametrize("first_ancestry", [(7,), (7, 8)])
def test_client_stops_at_two_successors(nodes: list[Node], first_ancestry: tuple[int, ...]) -> None:
    set_ancestry(nodes, *first_ancestry)
    with connect_client(nodes) as client:
        nodes[0].ancestry, nodes[1].ancestry = (7, 9), (7, 8)
        prefer_first_endpoint(client._connection)
        for _ in range(2):
            with pytest.raises(tidemark.TwoSuccessorsError, match="two successors of cluster 7"):
                client.put(b"a/1", b"")
    with pytest.raises(tidemark.TwoSuccessorsError):
        connect_client(nodes)
    assert nodes[0].calls + nodes[1].calls == []


def test_client_follows_a_real_recovery(binary: Path, tmp_path: Path) -> None:
    with start_cluster(binary, tmp_path, "--nodes=3") as cluster, Client(cluster.addresses, timeout=120) as client, ExitStack() as stack:
        batch = tidemark.Batch()
        for index in range(1001):
            batch.put(b"a/%04d" % index, b"")
        client.write(batch)
        open_scan, predecessor_id = client.scan(SPAN), client.cluster_id

        # All nodes lose power, and two return.
        run_command(binary, "local", "stop", "--dir", tmp_path, "--kill")
        for node_id in (1, 2, 3):
            Path(f"/dev/shm/tidemark-{predecessor_id:016x}-{node_id}.witness").unlink()
        for node_id, address in enumerate(cluster.addresses[:2], 1):
            flags = [f"--data-dir={tmp_path}/node-{node_id}", f"--listen={address}", "--memory=256MiB"]
            stack.callback(stack.enter_context(subprocess.Popen([binary, "start", *flags])).kill)
        endpoints, deadline = f"--endpoints={cluster.addresses[0]}", time.monotonic() + 120
        while b"tidemark recover" not in subprocess.run([binary, "status", endpoints], capture_output=True, check=False).stdout:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        status = json.loads(run_command(binary, "recover", "--yes", "--timeout=2m", "--output=json", endpoints))

        with pytest.raises(tidemark.ClusterReplacedError):
            list(open_scan)
        assert client.cluster_id == int(status["cluster_id"]) != predecessor_id
        client.put(b"a/new", b"")
        assert client.count_rows(SPAN) == 1002
