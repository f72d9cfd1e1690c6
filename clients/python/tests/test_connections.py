"""Connections that go silent, change their certificate, lose a response or cross a fork."""

import math
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import grpc
import pytest
from conftest import Cluster, prefer_first_endpoint, run_command

import tidemark
from tidemark import Batch, Client, Span, tuples
from tidemark._retry import AttemptError
from tidemark.proto import kv_pb2, purges_pb2


@contextmanager
def serve_calls(respond: Callable[[str, Any], bytes], credentials: Any = None, address: str = "127.0.0.1:0") -> Iterator[str]:
    """Run a node of cluster 7, and yield its address. respond gets the method and context of each call but GetRoutes."""

    class Handler:
        def service(self, details: Any) -> Any:
            routes = kv_pb2.GetRoutesResponse(cluster_id=7, api_version=1).SerializeToString()
            return grpc.unary_unary_rpc_method_handler(
                lambda _, context: routes if details.method.endswith("/GetRoutes") else respond(details.method, context)
            )

    server = grpc.server(ThreadPoolExecutor(2), handlers=[Handler()])
    port = server.add_insecure_port(address) if credentials is None else server.add_secure_port(address, credentials)
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(None).wait()


def issue_server_credentials(certs: Path, common_name: str) -> Any:
    key, certificate = certs / "client.admin.key", certs / "server.crt"
    extensions = ["-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1"]
    authority: list[str | Path] = ["-CA", certs / "ca.crt", "-CAkey", certs / "ca.key"]
    run_command("openssl", "req", "-new", "-x509", "-key", key, "-subj", f"/CN={common_name}", "-out", certificate, *authority, *extensions)
    return grpc.ssl_server_credentials([(key.read_bytes(), certificate.read_bytes())])


def test_only_node_certificates_receive_calls(binary: Path, tmp_path: Path) -> None:
    for arguments in (["create-ca"], ["create-client", "admin"]):
        run_command(binary, "cert", *arguments, "--certs-dir", tmp_path)
    credentials = tidemark.load_credentials(tmp_path, "admin")
    with serve_calls(lambda *_: b"", issue_server_credentials(tmp_path, "node")) as address:
        client = Client([address], credentials=credentials)
        client.put(b"key", b"")
    with client:
        with serve_calls(lambda *_: b"", issue_server_credentials(tmp_path, "node"), address):
            client.put(b"key", b"a renewed certificate is accepted")
        with serve_calls(lambda *_: b"", issue_server_credentials(tmp_path, "wiki"), address):
            client._timeout = 2
            with pytest.raises(tidemark.TidemarkError):
                client.put(b"key", b"")
            with pytest.raises(tidemark.UnavailableError):
                Client([address], credentials=credentials, timeout=2)


@pytest.mark.parametrize("change", [Client.create_seal, Client.remove_all_seals])
def test_refusal_after_a_lost_answer_leaves_a_seal_unknown(change: Callable[[Client, Span], object]) -> None:
    codes = [grpc.StatusCode.UNAVAILABLE]

    def respond(method: str, context: Any) -> bytes:
        if method.endswith("Seal"):
            context.abort(codes.pop() if codes else grpc.StatusCode.PERMISSION_DENIED, "injected")
        return kv_pb2.GetTimestampResponse(timestamp=1).SerializeToString() if method.endswith("/GetTimestamp") else b""

    with serve_calls(respond) as address, Client([address]) as client:
        for expected in (tidemark.OutcomeUnknownError, tidemark.PermissionDeniedError):
            with pytest.raises(expected):
                change(client, Span.from_prefix(b"a/"))


def test_success_without_a_message_is_a_lost_response(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    """grpcio reports that when a response races with a cancellation."""
    invoke, dropped = grpc._channel._UnaryUnaryMultiCallable.__call__, []

    def drop_first_response(*arguments: Any, **options: Any) -> Any:
        dropped.append(invoke(*arguments, **options))
        return None if len(dropped) == 1 else dropped[-1]

    monkeypatch.setattr(grpc._channel._UnaryUnaryMultiCallable, "__call__", drop_first_response)
    assert client.put(b"no-message", b"").commit_timestamp == kv_pb2.WriteResponse.FromString(dropped[0]).commit_timestamp
    monkeypatch.setattr(grpc._channel._MultiThreadedRendezvous, "result", lambda _: None)
    with pytest.raises(tidemark.CutoffTimeoutError):
        client.get_timestamp(Span.from_prefix(b"no-message/"))


def test_cutoff_timeout_includes_encoding_the_spans(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    add_span, read_clock = Batch.delete_range, time.monotonic

    def add_span_slowly(batch: Batch, span: Span) -> Batch:
        monkeypatch.setattr(time, "monotonic", lambda: read_clock() + 21)
        return add_span(batch, span)

    monkeypatch.setattr(Batch, "delete_range", add_span_slowly)
    with pytest.raises(tidemark.CutoffTimeoutError):
        client.delete_range(Span.from_prefix(b"slow-encoding/"))


def test_silent_connection_is_replaced(cluster: Cluster) -> None:
    sockets: list[socket.socket] = []
    silent: set[socket.socket] = set()

    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if source not in silent:
                    destination.sendall(data)

    def accept_connections(listener: socket.socket) -> None:
        host, port = cluster.addresses[0].split(":")
        with suppress(OSError):
            while True:
                pair = [listener.accept()[0], socket.create_connection((host, int(port)))]
                sockets.extend(pair)
                for ends in (pair, pair[::-1]):
                    threading.Thread(target=copy_bytes, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, args=[listener], daemon=True).start()
        with Client([f"127.0.0.1:{listener.getsockname()[1]}"], timeout=60) as client:
            client.put(b"silent", b"before")
            silent.update(sockets)
            client.put(b"silent", b"after")
    for opened in sockets:
        opened.close()


def run_forked_client(cluster: Cluster) -> str:
    """Return what a new client does in the child of a process that has an open one."""
    program = """
import os, signal, sys, tidemark
parent = tidemark.Client(sys.argv[1:])
if os.fork() == 0:
    signal.alarm(30)
    try:
        tidemark.Client(sys.argv[1:], timeout=10).put(b"forked", b"")
        print("written", flush=True)
    except tidemark.TidemarkError as error:
        print(repr(error), flush=True)
    os._exit(0)
os.wait()
parent.put(b"forked", b"")
"""
    return subprocess.run([sys.executable, "-c", program, *cluster.addresses], check=True, stdout=subprocess.PIPE, text=True).stdout


def test_client_after_a_fork_is_refused_with_the_remedy(cluster: Cluster) -> None:
    output = run_forked_client(cluster)
    assert output.startswith("ClosedError") and "forkserver" in output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="gRPC does not survive a fork: journal/bugs/python-fork-unusable.md")
def test_client_after_a_fork_works(cluster: Cluster) -> None:
    assert run_forked_client(cluster) == "written\n"


@pytest.mark.parametrize(
    "call",
    [
        lambda client: tuples.pack((tuples.Float32(1e39),)),
        lambda client: tuples.pack((tuples.Float32("1"),)),  # type: ignore[arg-type]
        lambda client: tuples.unpack(None),  # type: ignore[arg-type]
        lambda client: client.get_named_purge("\ud800"),
        lambda client: client.get(bytes(18 << 20)),
        lambda client: client.write(Batch().put(b"key", b"").require_absent(bytes(18 << 20))),
        lambda client: client.get_purge("a" * (18 << 20)),
    ],
)
def test_bad_argument_raises_invalid_argument(cluster: Cluster, call: Callable[[Client], object]) -> None:
    with Client(cluster.addresses, timeout=10) as client, pytest.raises(tidemark.InvalidArgumentError):
        call(client)


@pytest.fixture
def certs(binary: Path, tmp_path: Path) -> Path:
    for arguments in (["create-ca"], ["create-client", "admin"]):
        run_command(binary, "cert", *arguments, "--certs-dir", tmp_path)
    return tmp_path


def respond_with_cutoff(_method: str, _context: Any) -> bytes:
    return kv_pb2.GetTimestampResponse(timestamp=1).SerializeToString()


def test_first_cutoff_after_a_certificate_renewal_is_fixed(certs: Path) -> None:
    with serve_calls(respond_with_cutoff, issue_server_credentials(certs, "node")) as address:
        client = Client([address], credentials=tidemark.load_credentials(certs, "admin"), cutoff_timeout=20)
    with client, serve_calls(respond_with_cutoff, issue_server_credentials(certs, "node"), address):
        assert client.get_timestamp(Span.from_prefix(b"a/")) == 1


def test_cutoff_is_requested_again_while_another_endpoint_is_silent() -> None:
    codes, is_finished = [grpc.StatusCode.UNAVAILABLE], threading.Event()

    def fail_once(method: str, context: Any) -> bytes:
        if codes:
            context.abort(codes.pop(), "injected")
        return respond_with_cutoff(method, context)

    def stay_silent(_method: str, _context: Any) -> bytes:
        is_finished.wait()
        return b""

    with serve_calls(fail_once) as failing, serve_calls(stay_silent) as silent, Client([failing, silent], cutoff_timeout=20) as client:
        prefer_first_endpoint(client._connection)
        try:
            assert client.get_timestamp(Span.from_prefix(b"a/")) == 1
        finally:
            is_finished.set()


@pytest.mark.parametrize("prefix", ["dns:///", "dns:", "ipv4:"])
def test_endpoint_with_a_scheme_passes_the_certificate_check(certs: Path, prefix: str) -> None:
    with (
        serve_calls(lambda *_: b"", issue_server_credentials(certs, "node")) as address,
        Client([prefix + address], credentials=tidemark.load_credentials(certs, "admin"), timeout=10) as client,
    ):
        assert client.cluster_id == 7


def test_credentials_of_grpc_accept_only_node_certificates(certs: Path) -> None:
    credentials = grpc.ssl_channel_credentials(
        *((certs / name).read_bytes() for name in ("ca.crt", "client.admin.key", "client.admin.crt"))
    )
    with (
        serve_calls(lambda *_: b"", issue_server_credentials(certs, "node")) as address,
        Client([address], credentials=credentials) as client,
    ):
        client.put(b"key", b"")
    with (
        serve_calls(lambda *_: b"", issue_server_credentials(certs, "wiki")) as address,
        pytest.raises(tidemark.UnavailableError, match="common names"),
    ):
        Client([address], credentials=credentials, timeout=4)
    for unusable in (grpc.local_channel_credentials(), grpc.ssl_channel_credentials(b"no certificate")):
        with pytest.raises(tidemark.InvalidArgumentError, match="credentials"):
            Client([address], credentials=unusable, timeout=4)


def test_intermediate_authority_is_a_trust_anchor(certs: Path) -> None:
    root_certificate, root_key = (certs / "ca.crt").rename(certs / "root.crt"), (certs / "ca.key").rename(certs / "root.key")
    subject = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=intermediate"]
    files: list[str | Path] = ["-keyout", certs / "ca.key", "-out", certs / "ca.crt", "-CA", root_certificate, "-CAkey", root_key]
    run_command("openssl", "req", "-new", "-x509", *subject, *files, "-addext", "basicConstraints=critical,CA:TRUE")
    with serve_calls(lambda *_: b"", issue_server_credentials(certs, "node")) as address:
        for credentials in (tidemark.load_credentials(certs, "admin"), grpc.ssl_channel_credentials((certs / "ca.crt").read_bytes())):
            with Client([address], credentials=credentials, timeout=10) as client:
                assert client.cluster_id == 7


@pytest.mark.parametrize(
    ("durations", "timeout"),
    [
        ([5.0], 10),
        ([10.0], 30),
        ([5.0] * 9, 30),
        ([15.0] * 5, 30),
        ([math.inf, math.inf, 1.0], 10),
        ([math.inf] * 3 + [1.0] * 4, 30),
        ([math.inf] * 3 + [1.0] * 4, 14),
        ([math.inf] * 7 + [1.0] * 8, 30),
        ([math.inf] * 4 + [10.0] * 5, 30),
    ],
)
def test_call_outlasts_slow_and_silent_endpoints(monkeypatch: pytest.MonkeyPatch, durations: list[float], timeout: float) -> None:
    simulate_get(monkeypatch, durations, [duration / 10 for duration in durations], timeout)


@pytest.mark.parametrize("durations", [[5.0] * 2, [5.0] * 5, [5.0] * 9, [10.0] * 5, [math.inf] * 3 + [5.0] * 4])
def test_call_outlasts_slow_probes(monkeypatch: pytest.MonkeyPatch, durations: list[float]) -> None:
    simulate_get(monkeypatch, durations, durations, 30)


@pytest.mark.parametrize(("isolated_count", "timeout"), [(3, 15), (5, 30)])
def test_call_outlasts_isolated_endpoints(monkeypatch: pytest.MonkeyPatch, isolated_count: int, timeout: float) -> None:
    durations = [math.inf] * isolated_count + [1.0] * (isolated_count + 1)
    simulate_get(monkeypatch, durations, [0.1] * len(durations), timeout, isolated_count)


def test_slow_call_succeeds_on_isolated_endpoints(monkeypatch: pytest.MonkeyPatch) -> None:
    simulate_get(monkeypatch, [5.0] * 3, [0.1] * 3, 30, isolated_count=3)


def simulate_get(
    monkeypatch: pytest.MonkeyPatch, durations: list[float], probe_durations: list[float], timeout: float, isolated_count: int = 0
) -> None:
    """durations and probe_durations have the seconds that each endpoint needs for Get and for GetRoutes, on a simulated clock.

    The first isolated_count endpoints report that they are isolated.
    """
    now = 0.0

    class DeadlineError(grpc.RpcError):  # type: ignore[misc]
        def code(self) -> Any:
            return grpc.StatusCode.DEADLINE_EXCEEDED

        def details(self) -> str:
            return "Deadline Exceeded"

        def trailing_metadata(self) -> None:
            return None

    class SimulatedMethod:
        def __init__(self, index: int, method: str) -> None:
            self.duration = (probe_durations if method.endswith("/GetRoutes") else durations)[index]
            self.routes = kv_pb2.GetRoutesResponse(is_isolated=index < isolated_count)

        def __call__(self, _request: bytes, timeout: float, metadata: object) -> bytes:
            nonlocal now
            now += min(self.duration, timeout)
            if self.duration > timeout:
                raise DeadlineError
            return b""

        def future(self, _request: bytes, timeout: float, metadata: object) -> Mock:
            future = Mock(end_time=now + self.duration, exception=lambda: None, result=self.routes.SerializeToString)
            future.add_done_callback = lambda callback: callback(future)
            return future

    class SimulatedQueue(list[Mock]):
        def put(self, future: Mock) -> None:
            self.append(future)
            self.sort(key=lambda queued: queued.end_time)

        def get(self, timeout: float) -> Mock:
            nonlocal now
            now = min(now + timeout, self[0].end_time)
            if now < self[0].end_time:
                raise TimeoutError
            return self.pop(0)

    with serve_calls(lambda *_: b"") as address, Client([address] * len(durations), timeout=timeout) as client:
        prefer_first_endpoint(client._connection)
        for index, endpoint in enumerate(client._connection._endpoints):
            monkeypatch.setattr(endpoint, "get_method", partial(SimulatedMethod, index))
        monkeypatch.setattr("tidemark._connection.queue", SimpleNamespace(SimpleQueue=SimulatedQueue, Empty=TimeoutError))
        monkeypatch.setattr(time, "monotonic", lambda: now)
        assert client.get(b"key") is None
        monkeypatch.undo()


@pytest.mark.parametrize("loses_first_answer", [False, True])
def test_expired_change_of_seals_takes_the_required_id_timestamp_only_if_no_attempt_was_applied(
    client: Client, monkeypatch: pytest.MonkeyPatch, loses_first_answer: bool
) -> None:
    required, id_timestamps = time.time_ns() + 86_400 * 10**9, []
    failures = [AttemptError(kv_pb2.ERROR_CODE_UNAVAILABLE, "lost")] if loses_first_answer else []
    failures.append(AttemptError(kv_pb2.ERROR_CODE_REQUEST_EXPIRED, "injected", required))

    def invoke_method(method: str, encoded: bytes, **_options: object) -> bytes:
        if method.endswith("Seal"):
            id_timestamps.append(purges_pb2.SealRequest.FromString(encoded).id.timestamp)
            if failures:
                raise ValueError
        return b""

    monkeypatch.setattr(client._connection, "_describe_unsent_attempt", lambda *_: failures.pop(0))
    for endpoint in client._connection._endpoints:
        monkeypatch.setattr(endpoint, "get_method", lambda method: partial(invoke_method, method))
    with pytest.raises(tidemark.OutcomeUnknownError) if loses_first_answer else nullcontext():
        client.remove_all_seals(Span.from_prefix(b"a/"))
    assert [timestamp == required for timestamp in id_timestamps] == [False, not loses_first_answer]


def test_client_returns_to_its_first_endpoint_after_a_restart(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tidemark._preference.PROBE_INTERVAL_SECONDS", 0.01)
    receivers: list[str] = []

    def record_call(name: str, *_: Any) -> bytes:
        receivers.append(name)
        return b""

    with serve_calls(partial(record_call, "other")) as other_address:
        with serve_calls(partial(record_call, "first")) as first_address:
            client = Client([first_address, other_address])
            prefer_first_endpoint(client._connection)
        with client:
            client.get(b"key")
            assert receivers == ["other"]
            with serve_calls(partial(record_call, "first"), address=first_address):
                deadline = time.monotonic() + 60
                while receivers[-1] != "first":
                    assert time.monotonic() < deadline
                    client.get(b"key")
