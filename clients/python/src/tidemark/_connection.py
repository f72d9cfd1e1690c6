"""gRPC channels to the endpoints of one cluster."""

import os
import queue
import threading
import time
import weakref
from collections import deque
from collections.abc import Generator, Iterator, Sequence
from contextlib import closing, suppress
from itertools import count
from typing import TypeVar

import grpc
from google.protobuf.message import Message
from grpc_status import rpc_status

from tidemark._binding import Ancestry, Binding, select_latest
from tidemark._endpoint import Endpoint
from tidemark._errors import (
    ClosedError,
    ClusterReplacedError,
    CutoffTimeoutError,
    InvalidArgumentError,
    NotFoundError,
    TwoSuccessorsError,
)
from tidemark._feed_start import check_feed_starts
from tidemark._preference import PROBE_INTERVAL_SECONDS, EndpointPreference
from tidemark._retry import CLUSTER_MISMATCH, AttemptError, HoldChange, Retry, SpanChange
from tidemark._stream import MAX_MESSAGE_BYTES
from tidemark.proto import kv_pb2

Response = TypeVar("Response", bound=Message)

API_VERSION = 1
# The timeout of an attempt starts here, so that a paused node is left soon, and doubles for each attempt that has reached it.
_ATTEMPT_SECONDS = 4.0
_MIN_BYTES_PER_SECOND = 1 << 20
# How long the other endpoints may take to name their cluster once one has answered.
_CLUSTER_CHECK_SECONDS = 1.0
# The bounds of the delay before an endpoint is asked for a cutoff again.
_MIN_REPEAT_SECONDS, _MAX_REPEAT_SECONDS = 0.005, 0.5
# A request for the routes of one key, which a node answers from its memory.
_PROBE_REQUEST = kv_pb2.GetRoutesRequest(span=kv_pb2.Span(start=b"\x00", end=b"\x00\x00"))
_STATUS_CODES = {
    grpc.StatusCode.INVALID_ARGUMENT: kv_pb2.ERROR_CODE_INVALID_ARGUMENT,
    grpc.StatusCode.PERMISSION_DENIED: kv_pb2.ERROR_CODE_PERMISSION_DENIED,
    grpc.StatusCode.UNAUTHENTICATED: kv_pb2.ERROR_CODE_PERMISSION_DENIED,
}


# gRPC runs from the first channel of a process to the last. A child that is forked meanwhile inherits its locks without its threads.
_open_connections: "weakref.WeakSet[Connection]" = weakref.WeakSet()


def _check_api_version(routes: kv_pb2.GetRoutesResponse) -> None:
    """Refuse a node that would ignore fields of this client's requests."""
    if routes.api_version < API_VERSION:
        raise InvalidArgumentError(
            f"node {routes.node_id} has API version {routes.api_version}, expected at least {API_VERSION}; "
            "upgrade the nodes before the clients"
        )


def _make_metadata(cluster_id: int) -> list[tuple[str, str]]:
    return [("tidemark-cluster-id", str(cluster_id))]


def _decode_failure(endpoint: Endpoint, error: grpc.RpcError | None) -> AttemptError:
    """error is None if gRPC reported success without a message, as it can when a response races with a cancellation."""
    address, status, failure = endpoint.address, None, kv_pb2.Error()
    if error is None:
        return AttemptError(kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, f"{address}: the response was lost")
    with suppress(ValueError):  # The details contradict the code after the same race.
        status = rpc_status.from_call(error)
    if status is not None and any(detail.Unpack(failure) for detail in status.details):
        return AttemptError.from_message(failure)
    if error.code() == grpc.StatusCode.UNAVAILABLE:
        endpoint.start_certificate_check()
    return AttemptError(_STATUS_CODES.get(error.code(), kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN), f"{address}: {error.details()}")


def _receive_response(call: grpc.Call, timeout: float) -> bytes | None:
    """Return the next message of a streaming call, or None at its end. Cancel the call after timeout."""
    timer = threading.Timer(timeout, call.cancel)
    timer.start()
    try:
        return next(call, None)
    finally:
        timer.cancel()


class Connection:
    """Sends calls to one endpoint until an attempt fails there, and returns to it once it answers a probe. Thread-safe."""

    def __init__(self, addresses: Sequence[str], credentials: grpc.ChannelCredentials | None, cluster_id: int) -> None:
        self._process_id = os.getpid()
        if any(connection._process_id != self._process_id for connection in list(_open_connections)):
            raise ClosedError(
                "gRPC does not work in a process that was forked while a Client was open; "
                "fork before the first Client, or use the start method 'spawn' or 'forkserver'"
            )
        # The binding of new calls.
        self.binding, self._binding_lock = Binding((cluster_id,)), threading.Lock()
        self._addresses = list(addresses)
        self._endpoints = [Endpoint(address, credentials) for address in addresses]
        self._preference = EndpointPreference(len(addresses))
        self._is_closed = False
        _open_connections.add(self)

    def close(self) -> None:
        self._is_closed = True
        if os.getpid() == self._process_id:
            for endpoint in self._endpoints:
                endpoint.close()
            _open_connections.discard(self)

    def check_open(self) -> None:
        if self._is_closed:
            raise ClosedError("the client is closed")
        # A forked copy would reuse the request IDs of its parent.
        if os.getpid() != self._process_id:
            raise ClosedError(f"the client belongs to process {self._process_id} and cannot be used after a fork")

    def find_cluster(self, retry: Retry) -> None:
        """Bind to the latest successor. Raise InvalidArgumentError if the endpoints do not determine one cluster, or if it is too old."""
        expected_id = self.binding.cluster_id
        timeout = _CLUSTER_CHECK_SECONDS
        while True:
            check_deadline = time.monotonic() + min(timeout, retry.get_remaining_seconds() / 2)
            for endpoint in self._endpoints:
                endpoint.wait_for_certificate_check(check_deadline - time.monotonic())
            ancestries, failure = self._fetch_ancestries(min(timeout, retry.get_remaining_seconds()))
            if not expected_id and len({ancestry[0] for ancestry in ancestries.values()}) > 1:
                addresses_by_cluster = {ancestry[-1]: self._addresses[index] for index, ancestry in ancestries.items()}
                raise InvalidArgumentError(f"the endpoints name several clusters: {addresses_by_cluster}")
            for index, ancestry in ancestries.items():
                if select_latest((expected_id or ancestry[0],), ancestries.values()) == ancestry:
                    self.binding, home_index = Binding(ancestry), self._preference.home_index
                    self._preference.select_endpoint(home_index if ancestries.get(home_index) == ancestry else index)
                    return
                if not failure.is_final:
                    failure = AttemptError(
                        kv_pb2.ERROR_CODE_UNAVAILABLE, f"{CLUSTER_MISMATCH} {ancestry[-1]}, expected cluster {expected_id}"
                    )
            retry.wait_after_failure(failure)
            timeout *= 2

    def check_cluster_version(self, feature: str, required_version: int, retry: Retry) -> None:
        """Refuse a feature that some nodes may ignore."""
        binding = retry.binding
        if binding.cluster_version < required_version:
            probe_retry = Retry(retry.get_remaining_seconds(), binding)
            routes = self.call_method("KeyValue/GetRoutes", _PROBE_REQUEST, kv_pb2.GetRoutesResponse, probe_retry)
            if routes.cluster_version < required_version:
                raise InvalidArgumentError(f"{feature} need cluster version {required_version}: finalize the upgrade")
            binding.cluster_version = routes.cluster_version

    def fetch_cutoff(self, spans: Sequence[kv_pb2.Span], start_time: float, timeout: float, binding: Binding) -> int:
        """Return a cutoff that arrived within timeout of start_time, a value of time.monotonic."""
        binding.check_current()
        deadline, reason = start_time + timeout, "no response"
        request = kv_pb2.GetTimestampRequest(spans=spans, cutoff_timeout_nanoseconds=max(int(timeout * 1e9), 1))
        results = self._call_concurrently(
            "KeyValue/GetTimestamp", request, deadline - time.monotonic(), timeout / 10, cluster_id=binding.cluster_id, repeats=True
        )
        with closing(results):
            for index, result in results:
                if isinstance(result, AttemptError):
                    self._check_for_successor(binding, index, result, deadline - time.monotonic())
                    if result.is_final and result.code != kv_pb2.ERROR_CODE_CUTOFF_TIMEOUT:
                        raise result.to_public_error()
                    reason = str(result)
                elif time.monotonic() <= deadline:
                    self._preference.select_endpoint(index)
                    return kv_pb2.GetTimestampResponse.FromString(result).timestamp
        raise CutoffTimeoutError(
            f"the default cutoff was not fixed within {timeout} s ({reason}); "
            "nothing was removed, and a new call also covers the rows written since"
        )

    def call_method(self, method: str, request: Message, response_type: type[Response], retry: Retry) -> Response:
        """Send request until retry ends. Raise AttemptError, after the backoff, if it was aborted or its fence is stale."""
        if isinstance(request, kv_pb2.WriteRequest):
            request.after_timestamp = retry.binding.highest_timestamp
        encoded = request.SerializeToString()
        if len(encoded) > MAX_MESSAGE_BYTES:  # The transport's refusal cannot be told from a lost response.
            raise InvalidArgumentError(f"the request has {len(encoded)} bytes, above the limit of {MAX_MESSAGE_BYTES}")
        timeout = first_timeout = _ATTEMPT_SECONDS + len(encoded) / _MIN_BYTES_PER_SECOND
        check_feed_starts(retry.feed_starts, request)
        if self._preference.claim_probe():
            self._probe_home_endpoint(retry.binding)
        index = first_index = self._preference.index
        timeout_count = 0
        isolated_indexes: set[int] = set()
        while True:
            self.check_open()
            retry.binding.check_current()
            attempt_timeout = timeout
            if timeout > first_timeout and len(self._endpoints) > 1:  # Only an endpoint that responds gets a long attempt.
                index, is_isolated = self._find_responsive_endpoint(retry)
                if is_isolated and index not in isolated_indexes:  # It may still reach the shard, so its next attempt is long.
                    isolated_indexes.add(index)
                    attempt_timeout = first_timeout
            endpoint, start_time = self._endpoints[index], time.monotonic()
            try:
                attempt_timeout, cluster_id = min(attempt_timeout, retry.get_remaining_seconds()), retry.binding.cluster_id
                response = endpoint.streams.call_method(method, request, attempt_timeout, cluster_id)
                if response is None:
                    response = endpoint.get_method(method)(encoded, timeout=attempt_timeout, metadata=_make_metadata(cluster_id))
            except AttemptError as error:
                failure = error
            except ValueError as error:
                failure = self._describe_unsent_attempt(endpoint, error)
            except grpc.RpcError as error:
                if error.code() == grpc.StatusCode.NOT_FOUND:
                    raise NotFoundError(error.details()) from None
                failure = _decode_failure(endpoint, error)
            else:
                if response is not None:
                    retry.binding.check_current()
                    if index != first_index:
                        self._preference.select_endpoint(index)
                    result = response_type.FromString(response)
                    retry.binding.observe_response(result)
                    if retry.token is not None:
                        retry.token.observe_response(request, result)
                    return result
                failure = _decode_failure(endpoint, None)
            if time.monotonic() - start_time >= 0.9 * timeout:  # gRPC measures its deadline on another clock.
                timeout_count += 1
                # The second endpoint also gets first_timeout, because two nodes may be paused.
                if timeout_count > 1 or len(self._endpoints) == 1:
                    timeout = first_timeout * 2**timeout_count
            self._check_for_successor(retry.binding, index, failure, retry.get_remaining_seconds())
            if failure.code == kv_pb2.ERROR_CODE_PRECONDITION_FAILED:
                retry.binding.observe_timestamp(failure.timestamp)
                if retry.token is not None:
                    retry.token.observe_request(request, failure.read_timestamp)
            is_expired = failure.code == kv_pb2.ERROR_CODE_REQUEST_EXPIRED
            # Any retryable failure of a change of a span may follow its commit.
            may_have_applied = retry.has_retryable_failure if isinstance(request, SpanChange) else retry.may_have_applied
            if is_expired and failure.timestamp and not may_have_applied and isinstance(request, kv_pb2.WriteRequest | SpanChange):
                # No attempt was applied, and the shard accepts only IDs with this timestamp.
                request.id.timestamp, failure.is_final = failure.timestamp, False
                encoded = request.SerializeToString()
            if not failure.is_final:
                index, first_index = (index + 1) % len(self._endpoints), -1
                self._preference.select_endpoint(index)
            retry.wait_after_failure(failure)
            is_aborted = failure.code == kv_pb2.ERROR_CODE_ABORTED and isinstance(request, kv_pb2.WriteRequest | SpanChange | HoldChange)
            if is_aborted or failure.code == kv_pb2.ERROR_CODE_STALE_FENCE:
                raise failure

    def cycle_endpoints(self) -> Iterator[int]:
        """Yield the index of each endpoint in turn, from the preferred one. Other calls can prefer a node that refuses only feeds."""
        return (index % len(self._endpoints) for index in count(self._preference.index))

    def read_stream(
        self, index: int, method: str, request: Message, response_type: type[Response], *, silence_timeout: float, binding: Binding
    ) -> Generator[Response, None, None]:
        """Yield the responses of one call. Raise AttemptError if it fails, or if a response takes over silence_timeout."""
        self.check_open()
        binding.check_current()
        endpoint = self._endpoints[index]
        try:
            call = endpoint.open_stream(method, request.SerializeToString(), _make_metadata(binding.cluster_id))
        except ValueError as error:
            failure = self._describe_unsent_attempt(endpoint, error)
        else:
            try:
                while (encoded := _receive_response(call, silence_timeout)) is not None:
                    binding.check_current()
                    yield response_type.FromString(encoded)
            except grpc.RpcError as error:
                failure = _decode_failure(endpoint, error)
            else:
                return
            finally:
                call.cancel()
        self.check_open()
        self._check_for_successor(binding, index, failure, silence_timeout)
        raise failure

    def _probe_home_endpoint(self, binding: Binding) -> None:
        """Prefer the home endpoint again if it answers and reaches its peers. No call waits for that."""

        def handle_result(future: grpc.Future) -> None:
            if future.cancelled() or future.exception() is not None:
                endpoint.start_certificate_check()
            elif (response := future.result()) is not None and not kv_pb2.GetRoutesResponse.FromString(response).is_isolated:
                self._preference.select_endpoint(self._preference.home_index)

        endpoint, metadata = self._endpoints[self._preference.home_index], _make_metadata(binding.cluster_id)
        try:
            method = endpoint.get_method("KeyValue/GetRoutes")
            method.future(_PROBE_REQUEST.SerializeToString(), PROBE_INTERVAL_SECONDS, metadata).add_done_callback(handle_result)
        except ValueError as error:
            self._describe_unsent_attempt(endpoint, error)

    def _find_responsive_endpoint(self, retry: Retry) -> tuple[int, bool]:
        """Return the index of the first endpoint that answers a probe, and whether it is cut off from its peers.

        A probe stays open while the next endpoints get theirs.
        """
        while True:
            reason = f"no response from {', '.join(self._addresses)}"
            results = self._call_concurrently(
                "KeyValue/GetRoutes",
                _PROBE_REQUEST,
                retry.get_remaining_seconds(),
                _ATTEMPT_SECONDS,
                cluster_id=retry.binding.cluster_id,
                repeats=True,
            )
            with closing(results):
                for index, result in results:
                    if isinstance(result, bytes):
                        return index, kv_pb2.GetRoutesResponse.FromString(result).is_isolated
                    if result.code not in (kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, kv_pb2.ERROR_CODE_UNAVAILABLE):
                        return index, False  # An error of the node itself is left for the next attempt to report.
                    self._check_for_successor(retry.binding, index, result, retry.get_remaining_seconds())
                    reason = str(result)
            retry.wait_after_failure(AttemptError(kv_pb2.ERROR_CODE_UNAVAILABLE, reason))

    def _check_for_successor(self, binding: Binding, index: int, failure: AttemptError, timeout: float) -> None:
        """Follow a successor if failure, from the endpoint with index, reveals one. Raise ClusterReplacedError if binding has ended."""
        if CLUSTER_MISMATCH in str(failure) and binding.end_cause is None:
            timeout = min(timeout / 2, _CLUSTER_CHECK_SECONDS)
            ancestries = list(self._fetch_ancestries(timeout, index)[0].values())
            try:
                if select_latest(binding.ancestry, ancestries) != binding.ancestry:
                    ancestries += self._fetch_ancestries(timeout)[0].values()  # Another endpoint may have a second successor.
                    latest = select_latest(binding.ancestry, ancestries)
                    message = f"a recovery has replaced the cluster: cluster {latest[-1]} is the successor of cluster {binding.cluster_id}"
                    self._end_binding(binding, ClusterReplacedError(message), Binding(latest))
            except TwoSuccessorsError as conflict:
                self._end_binding(binding, conflict, binding)
        binding.check_current()

    def _end_binding(self, binding: Binding, cause: ClusterReplacedError, next_binding: Binding) -> None:
        with self._binding_lock:
            if binding.end_cause is None:
                self.binding, binding.end_cause = next_binding, cause

    def _fetch_ancestries(self, timeout: float, only_index: int | None = None) -> tuple[dict[int, Ancestry], AttemptError]:
        """Return the ancestry of whichever cluster answers at each endpoint's index, and the failure to report if none does."""
        ancestries, failure = {}, AttemptError(kv_pb2.ERROR_CODE_UNAVAILABLE, f"no response from {', '.join(self._addresses)}")
        for index, result in self._call_concurrently("KeyValue/GetRoutes", _PROBE_REQUEST, timeout, 0, cluster_id=0, only_index=only_index):
            if isinstance(result, bytes):
                routes = kv_pb2.GetRoutesResponse.FromString(result)
                ancestries[index] = (*routes.predecessor_cluster_ids, routes.cluster_id)
                if self.binding.cluster_id in (0, *ancestries[index]):
                    _check_api_version(routes)
            elif not failure.is_final:
                failure = result
        return ancestries, failure

    def _describe_unsent_attempt(self, endpoint: Endpoint, error: ValueError) -> AttemptError:
        """error says that the channel is closed, or does not exist yet."""
        self.check_open()
        endpoint.start_certificate_check()
        return AttemptError(kv_pb2.ERROR_CODE_UNAVAILABLE, f"{endpoint.address}: {error}")

    def _call_concurrently(
        self,
        method: str,
        request: Message,
        timeout: float,
        hedge_delay: float,
        *,
        cluster_id: int,
        repeats: bool = False,
        only_index: int | None = None,
    ) -> Generator[tuple[int, bytes | AttemptError], None, None]:
        """Call each endpoint, and yield its index and result. The next call starts after a result or hedge_delay.

        With repeats, an endpoint is called again after a retryable failure, until timeout.
        """
        self.check_open()
        start_time = hedge_time = time.monotonic()
        encoded = request.SerializeToString()
        first_index, endpoint_count = self._preference.index, len(self._endpoints)
        indexes = [(first_index + offset) % endpoint_count for offset in range(endpoint_count)] if only_index is None else [only_index]
        # The index of each endpoint that is yet to be called, and the earliest time of that call.
        unsent = deque((index, start_time) for index in indexes)
        pending: dict[grpc.Future, int] = {}
        completed: queue.SimpleQueue[grpc.Future] = queue.SimpleQueue()
        result: bytes | AttemptError
        try:
            while (unsent or pending) and (remaining := start_time + timeout - (now := time.monotonic())) > 0:
                delay = max(hedge_time, unsent[0][1]) - now if unsent else remaining
                if delay <= 0:
                    index, _ = unsent.popleft()
                    try:
                        future = (
                            self._endpoints[index]
                            .get_method(method)
                            .future(encoded, timeout=remaining, metadata=_make_metadata(cluster_id))
                        )
                    except ValueError as unsent_error:
                        result = self._describe_unsent_attempt(self._endpoints[index], unsent_error)
                    else:
                        pending[future], hedge_time = index, now + hedge_delay
                        future.add_done_callback(completed.put)
                        continue
                else:
                    try:
                        future = completed.get(timeout=min(delay, remaining))
                    except queue.Empty:
                        continue
                    self.check_open()
                    index, error = pending.pop(future), future.exception()
                    response = future.result() if error is None else None
                    result = _decode_failure(self._endpoints[index], error) if response is None else response
                hedge_time = now = time.monotonic()
                if repeats and isinstance(result, AttemptError) and not result.is_final:
                    unsent.append((index, now + min(max((now - start_time) / 4, _MIN_REPEAT_SECONDS), _MAX_REPEAT_SECONDS)))
                yield index, result
        finally:
            for future in pending:
                future.cancel()
