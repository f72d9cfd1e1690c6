"""The gRPC channel and the streams to one address, which only a node may answer."""

import os
import re
import socket
import ssl
import threading
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import grpc

from tidemark._errors import InvalidArgumentError
from tidemark._stream import ALPN_PROTOCOL, HANDSHAKE_SECONDS, PREFIX, StreamPool
from tidemark._types import check_text

# The part of a gRPC target before its host:port.
_TARGET_SCHEME = re.compile(r"^(dns:(//[^/]*/)?|ipv[46]:)")
# This is below the number of streams that a node accepts on one connection.
_MAX_CHANNEL_STREAM_COUNT = 2048
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # An idle channel stays connected, so that a cutoff request does not wait for a handshake.
    ("grpc.client_idle_timeout_ms", 2**31 - 1),
    # Pings replace a connection that has gone silent, and a new channel does not inherit it.
    ("grpc.keepalive_time_ms", 5000),
    ("grpc.keepalive_timeout_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 10_000),
    ("grpc.keepalive_permit_without_calls", 1),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.use_local_subchannel_pool", 1),
]


class _UserCredentials(grpc.ChannelCredentials):  # type: ignore[misc]
    """Credentials with which an Endpoint can check the server's common name."""

    def __init__(self, authority: bytes | None, key: bytes | None, certificate: bytes | None) -> None:
        """The arguments are those of grpc.ssl_channel_credentials."""
        self.authority, self.key, self.certificate = authority, key, certificate
        super().__init__(grpc.ssl_channel_credentials(authority, key, certificate)._credentials)
        self.context = _create_context(authority, "h2")
        # Streams need a context that has the user's key.
        self.stream_context: ssl.SSLContext | None = None

    def fetch_node_certificate(self, address: str) -> str:
        """Return the certificate of address as PEM. Raise as _connect_socket does."""
        with _connect_socket(address, self.context) as secured:
            assert isinstance(secured, ssl.SSLSocket)
            return ssl.DER_cert_to_PEM_cert(secured.getpeercert(binary_form=True) or b"")


def _create_context(authority: bytes | None, protocol: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # As in gRPC, an intermediate authority can be a trust anchor.
    if authority is not None:
        context.load_verify_locations(cadata=authority.decode("ascii", "ignore"))
    elif default_path := os.environ.get("GRPC_DEFAULT_SSL_ROOTS_FILE_PATH"):
        context.load_verify_locations(default_path)
    else:
        context.load_default_certs()
    context.set_alpn_protocols([protocol])
    return context


def _connect_socket(address: str, context: ssl.SSLContext | None) -> socket.socket:
    """Raise OSError or ValueError after a failure, and with context, unless the certificate is that of a node on that host."""
    parts = urlsplit("//" + _TARGET_SCHEME.sub("", address))
    plain = socket.create_connection((parts.hostname, parts.port or 443), HANDSHAKE_SECONDS)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if context is None:
        return plain
    secured = context.wrap_socket(plain, server_hostname=(parts.hostname or "").partition("%")[0])
    subject = (secured.getpeercert() or {}).get("subject", ())
    names = [attribute[1] for part in subject for attribute in part if attribute[0] == "commonName"]
    if names != ["node"]:
        secured.close()
        raise ValueError(f"certificate has the common names {names}, expected 'node'")
    return secured


def _connect_stream(address: str, credentials: _UserCredentials | None) -> socket.socket:
    """Return a connection that has selected the client stream. Raise as _connect_socket does."""
    if credentials is None:
        plain = _connect_socket(address, None)
        plain.sendall(PREFIX)
        return plain
    if credentials.stream_context is None:
        raise ValueError("credentials is not a result of load_credentials")
    return _connect_socket(address, credentials.stream_context)


def load_credentials(certs_directory: str | os.PathLike[str], user: str) -> grpc.ChannelCredentials:
    """Read ca.crt, client.USER.crt and client.USER.key, for mutual TLS with servers that have the common name of a node."""
    directory, name = Path(certs_directory), f"client.{check_text('user', user)}"
    key_path, certificate_path = directory / f"{name}.key", directory / f"{name}.crt"
    credentials = _UserCredentials((directory / "ca.crt").read_bytes(), key_path.read_bytes(), certificate_path.read_bytes())
    credentials.context.load_cert_chain(certificate_path, key_path)
    credentials.stream_context = _create_context(credentials.authority, ALPN_PROTOCOL)
    credentials.stream_context.load_cert_chain(certificate_path, key_path)
    return credentials


def _convert_credentials(credentials: grpc.ChannelCredentials) -> _UserCredentials:
    """Add the check of the common name to the result of grpc.ssl_channel_credentials.

    The ssl module reads keys only from files, so this check presents no certificate. With TLS 1.3 it has the server's by then.
    """
    if isinstance(credentials, _UserCredentials):
        return credentials
    try:
        parts = credentials._credentials
        return _UserCredentials(parts._pem_root_certificates, parts._private_key, parts._certificate_chain)
    except (AttributeError, OSError, ValueError) as error:
        raise InvalidArgumentError(
            f"credentials cannot check a node's name ({error}); use load_credentials or grpc.ssl_channel_credentials"
        ) from None


class Endpoint:
    """The channel to one address. Thread-safe.

    grpcio cannot check a common name. So a separate handshake checks the server's certificate, and the channel
    trusts only the certificates that have passed, instead of their authority.
    """

    def __init__(self, address: str, credentials: grpc.ChannelCredentials | None) -> None:
        self.address = address
        self._credentials = None if credentials is None else _convert_credentials(credentials)
        self.streams = StreamPool(address, partial(_connect_stream, address, self._credentials))
        self._lock = threading.Lock()
        self._is_closed = False
        self._channel: grpc.Channel | None = None
        # Streams of responses last, so they have their own channels. Each has its calls, of which some may have ended.
        self._stream_channels: list[tuple[grpc.Channel, list[grpc.Call]]] = []
        self._pinned_credentials: grpc.ChannelCredentials | None = None
        self._certificates: set[str] = set()
        self._check: threading.Thread | None = None
        self._check_failure = "its certificate is not checked yet"
        if credentials is None:
            self._channel = self._create_channel()
        self.start_certificate_check()

    def get_method(self, method: str) -> grpc.UnaryUnaryMultiCallable:
        """Return the callable of method. It, like this call, raises ValueError if there is no open channel."""
        return self._get_channel().unary_unary(f"/tidemark.v1.{method}")

    def open_stream(self, method: str, request: bytes, metadata: list[tuple[str, str]]) -> grpc.Call:
        """Call a method with a stream of responses. Raise as get_method does."""
        with self._lock:
            self._get_channel()
            if self._is_closed:
                raise ValueError("the channel is closed")
            for channel, calls in self._stream_channels:  # noqa: B007
                if len(calls) == _MAX_CHANNEL_STREAM_COUNT or not (calls and calls[0].is_active()):
                    calls[:] = [call for call in calls if call.is_active()]
                if len(calls) < _MAX_CHANNEL_STREAM_COUNT:
                    break
            else:
                channel, calls = self._create_channel(), []
                self._stream_channels.append((channel, calls))
            calls.append(channel.unary_stream(f"/tidemark.v1.{method}")(request, metadata=metadata))
            return calls[-1]

    def _create_channel(self) -> grpc.Channel:
        if self._credentials is None:
            return grpc.insecure_channel(self.address, _CHANNEL_OPTIONS)
        return grpc.secure_channel(self.address, self._pinned_credentials, _CHANNEL_OPTIONS)

    def _close_stream_channels(self) -> None:
        with self._lock:
            closed, self._stream_channels = self._stream_channels, []
        for channel, _ in closed:
            channel.close()

    def _get_channel(self) -> grpc.Channel:
        if (channel := self._channel) is None:
            raise ValueError(self._check_failure)
        return channel

    def start_certificate_check(self) -> None:
        """Learn the server's certificate in the background. A failed connection may mean that it was replaced."""
        with self._lock:
            if self._credentials is not None and not self._is_closed and not (self._check and self._check.is_alive()):
                self._check = threading.Thread(target=self._check_certificate, args=[self._credentials], daemon=True)
                self._check.start()

    def wait_for_certificate_check(self, timeout: float) -> None:
        if self._check is not None:
            self._check.join(timeout)

    def _check_certificate(self, credentials: _UserCredentials) -> None:
        try:
            certificate = credentials.fetch_node_certificate(self.address)
        except (OSError, ValueError) as error:
            self._check_failure = str(error)
            return
        with self._lock:
            if self._is_closed or certificate in self._certificates:
                return
            self._certificates.add(certificate)  # The address of a load balancer leads to several.
            pinned = "".join(self._certificates).encode()
            self._pinned_credentials = grpc.ssl_channel_credentials(pinned, credentials.key, credentials.certificate)
            previous, self._channel = self._channel, self._create_channel()
        if previous is not None:
            previous.close()
            self._close_stream_channels()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        self.streams.close()
        self._close_stream_channels()
        if self._channel is not None:
            self._channel.close()
