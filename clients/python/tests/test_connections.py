"""Connections that go silent, change their certificate, lose a response or cross a fork."""

import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import grpc
import pytest
from conftest import Cluster, run_command

import tidemark
from tidemark import Batch, Client, Span, tuples
from tidemark.proto import kv_pb2


@contextmanager
def serve_calls(respond: Callable[[str, Any], bytes], credentials: Any = None, address: str = "127.0.0.1:0") -> Iterator[str]:
    """Run a node of cluster 7, and yield its address. respond gets the method and context of each call but GetRoutes."""

    class Handler:
        def service(self, details: Any) -> Any:
            routes = kv_pb2.GetRoutesResponse(cluster_id=7).SerializeToString()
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


@pytest.mark.parametrize("change", [Client.create_seal, Client.remove_seal])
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="gRPC does not survive a fork: journal/bug-python-fork-unusable.md")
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
