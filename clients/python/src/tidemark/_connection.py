"""gRPC channels to the endpoints of one cluster."""

import os
import queue
import random
import threading
import time
import weakref
from collections import deque
from collections.abc import Generator, Sequence
from contextlib import closing, suppress
from typing import TypeVar

import grpc
from google.protobuf.message import Message
from grpc_status import rpc_status

from tidemark._endpoint import Endpoint
from tidemark._errors import ClosedError, CutoffTimeoutError, InvalidArgumentError, NotFoundError
from tidemark._retry import AttemptError, Retry
from tidemark.proto import kv_pb2, purges_pb2

Response = TypeVar("Response", bound=Message)

API_VERSION = 1
# The timeout of an attempt starts here, so that a paused node is left soon, and doubles for each attempt that has reached it.
_ATTEMPT_SECONDS = 4.0
_MIN_BYTES_PER_SECOND = 1 << 20
_MAX_MESSAGE_BYTES = 17 << 20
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


def _get_timestamp_limit() -> int:
    """Return the timestamp above which the nodes ignore an after_timestamp. They accept a client whose clock is 10 minutes behind."""
    return time.time_ns() + 20 * 60 * 10**9


def _check_api_version(routes: kv_pb2.GetRoutesResponse) -> None:
    """Refuse a node that would ignore fields of this client's requests."""
    if routes.api_version < API_VERSION:
        raise InvalidArgumentError(
            f"node {routes.node_id} has API version {routes.api_version}, expected at least {API_VERSION}; "
            "upgrade the nodes before the clients"
        )


def _decode_failure(endpoint: Endpoint, error: grpc.RpcError | None) -> AttemptError:
    """error is None if gRPC reported success without a message, as it can when a response races with a cancellation."""
    address, status, failure = endpoint.address, None, kv_pb2.Error()
    if error is None:
        return AttemptError(kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, f"{address}: the response was lost")
    with suppress(ValueError):  # The details contradict the code after the same race.
        status = rpc_status.from_call(error)
    if status is not None and any(detail.Unpack(failure) for detail in status.details):
        return AttemptError(failure.code, failure.message, failure.timestamp)
    if error.code() == grpc.StatusCode.UNAVAILABLE:
        endpoint.start_certificate_check()
    return AttemptError(_STATUS_CODES.get(error.code(), kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN), f"{address}: {error.details()}")


class Connection:
    """Sends calls to one endpoint until an attempt fails there. Thread-safe."""

    def __init__(self, addresses: Sequence[str], credentials: grpc.ChannelCredentials | None, cluster_id: int) -> None:
        self._process_id = os.getpid()
        # The highest commit or read timestamp of any response, and the highest that was not above _get_timestamp_limit.
        self._highest_timestamp, self._highest_usable_timestamp, self._timestamp_lock = 0, 0, threading.Lock()
        if any(connection._process_id != self._process_id for connection in list(_open_connections)):
            raise ClosedError(
                "gRPC does not work in a process that was forked while a Client was open; "
                "fork before the first Client, or use the start method 'spawn' or 'forkserver'"
            )
        self.cluster_id = cluster_id
        self._addresses = list(addresses)
        self._endpoints = [Endpoint(address, credentials) for address in addresses]
        self._preferred_index = random.randrange(len(addresses))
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
        """Set cluster_id. Raise InvalidArgumentError if it was zero and the endpoints belong to two clusters, or if one is too old."""
        addresses_by_cluster: dict[int, str] = {}
        timeout = _CLUSTER_CHECK_SECONDS
        while True:
            check_deadline = time.monotonic() + min(timeout, retry.get_remaining_seconds() / 2)
            for endpoint in self._endpoints:
                endpoint.wait_for_certificate_check(check_deadline - time.monotonic())
            failure = AttemptError(kv_pb2.ERROR_CODE_UNAVAILABLE, f"no response from {', '.join(self._addresses)}")
            results = self._call_concurrently("KeyValue/GetRoutes", _PROBE_REQUEST, min(timeout, retry.get_remaining_seconds()), 0)
            for index, result in results:
                if isinstance(result, bytes):
                    routes = kv_pb2.GetRoutesResponse.FromString(result)
                    _check_api_version(routes)
                    addresses_by_cluster[routes.cluster_id] = self._addresses[index]
                    self._preferred_index = index
                elif not failure.is_final:
                    failure = result
            if len(addresses_by_cluster) > 1:
                raise InvalidArgumentError(f"the endpoints name several clusters: {addresses_by_cluster}")
            if addresses_by_cluster:
                (self.cluster_id,) = addresses_by_cluster
                return
            retry.wait_after_failure(failure)
            timeout *= 2

    def fetch_cutoff(self, spans: Sequence[kv_pb2.Span], start_time: float, timeout: float) -> int:
        """Return a cutoff that arrived within timeout of start_time, a value of time.monotonic."""
        deadline, reason = start_time + timeout, "no response"
        request = kv_pb2.GetTimestampRequest(spans=spans, cutoff_timeout_nanoseconds=max(int(timeout * 1e9), 1))
        results = self._call_concurrently("KeyValue/GetTimestamp", request, deadline - time.monotonic(), timeout / 10, repeats=True)
        with closing(results):
            for index, result in results:
                if isinstance(result, AttemptError):
                    if result.is_final and result.code != kv_pb2.ERROR_CODE_CUTOFF_TIMEOUT:
                        raise result.to_public_error()
                    reason = str(result)
                elif time.monotonic() <= deadline:
                    self._preferred_index = index
                    return kv_pb2.GetTimestampResponse.FromString(result).timestamp
        raise CutoffTimeoutError(
            f"the default cutoff was not fixed within {timeout} s ({reason}); "
            "nothing was removed, and a new call also covers the rows written since"
        )

    def call_method(self, method: str, request: Message, response_type: type[Response], retry: Retry) -> Response:
        """Send request until retry ends. Raise AttemptError, after the backoff, if the call needs a new request ID or fence."""
        if isinstance(request, kv_pb2.WriteRequest):
            highest = self._highest_timestamp
            request.after_timestamp = highest if highest <= _get_timestamp_limit() else self._highest_usable_timestamp
        encoded = request.SerializeToString()
        if len(encoded) > _MAX_MESSAGE_BYTES:  # The transport's refusal cannot be told from a lost response.
            raise InvalidArgumentError(f"the request has {len(encoded)} bytes, above the limit of {_MAX_MESSAGE_BYTES}")
        timeout = first_timeout = _ATTEMPT_SECONDS + len(encoded) / _MIN_BYTES_PER_SECOND
        index, timeout_count = self._preferred_index, 0
        while True:
            self.check_open()
            if timeout > first_timeout and len(self._endpoints) > 1:  # Only an endpoint that responds gets a long attempt.
                index = self._find_responsive_endpoint(retry)
            endpoint, start_time = self._endpoints[index], time.monotonic()
            try:
                invoke = endpoint.get_method(method)
                response = invoke(encoded, timeout=min(timeout, retry.get_remaining_seconds()), metadata=self._get_metadata())
            except ValueError as error:
                failure = self._describe_unsent_attempt(endpoint, error)
            except grpc.RpcError as error:
                if error.code() == grpc.StatusCode.NOT_FOUND:
                    raise NotFoundError(error.details()) from None
                failure = _decode_failure(endpoint, error)
            else:
                if response is not None:
                    self._preferred_index = index
                    result = response_type.FromString(response)
                    self._observe_timestamp(max(getattr(result, name, 0) for name in ("commit_timestamp", "read_timestamp")))
                    return result
                failure = _decode_failure(endpoint, None)
            if time.monotonic() - start_time >= 0.9 * timeout:  # gRPC measures its deadline on another clock.
                timeout_count += 1
                # The second endpoint also gets first_timeout, because two nodes may be paused.
                if timeout_count > 1 or len(self._endpoints) == 1:
                    timeout = first_timeout * 2**timeout_count
            is_expired = failure.code == kv_pb2.ERROR_CODE_REQUEST_EXPIRED
            # Any retryable failure of a change of seals may follow its commit.
            may_have_applied = retry.has_retryable_failure if isinstance(request, purges_pb2.SealRequest) else retry.may_have_applied
            if (
                is_expired
                and failure.timestamp
                and not may_have_applied
                and isinstance(request, kv_pb2.WriteRequest | purges_pb2.SealRequest)
            ):
                # No attempt was applied, and the shard accepts only IDs with this timestamp.
                request.id.timestamp, failure.is_final = failure.timestamp, False
                encoded = request.SerializeToString()
            if not failure.is_final:
                index = self._preferred_index = (index + 1) % len(self._endpoints)
            retry.wait_after_failure(failure)
            needs_new_id = failure.code == kv_pb2.ERROR_CODE_ABORTED and isinstance(request, kv_pb2.WriteRequest)
            if needs_new_id or failure.code == kv_pb2.ERROR_CODE_STALE_FENCE:
                raise failure

    def _find_responsive_endpoint(self, retry: Retry) -> int:
        """Return the index of the first endpoint that answers a probe. A probe stays open while the next endpoints get theirs."""
        while True:
            reason = f"no response from {', '.join(self._addresses)}"
            results = self._call_concurrently(
                "KeyValue/GetRoutes", _PROBE_REQUEST, retry.get_remaining_seconds(), _ATTEMPT_SECONDS, repeats=True
            )
            with closing(results):
                for index, result in results:
                    # An error of the node itself is left for the next attempt to report.
                    if isinstance(result, bytes) or result.code not in (kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, kv_pb2.ERROR_CODE_UNAVAILABLE):
                        return index
                    reason = str(result)
            retry.wait_after_failure(AttemptError(kv_pb2.ERROR_CODE_UNAVAILABLE, reason))

    def _observe_timestamp(self, timestamp: int) -> None:
        with self._timestamp_lock:
            self._highest_timestamp = max(self._highest_timestamp, timestamp)
            limit = _get_timestamp_limit()
            self._highest_usable_timestamp = max(
                (value for value in (self._highest_usable_timestamp, timestamp) if value <= limit), default=0
            )

    def _describe_unsent_attempt(self, endpoint: Endpoint, error: ValueError) -> AttemptError:
        """error says that the channel is closed, or does not exist yet."""
        self.check_open()
        endpoint.start_certificate_check()
        return AttemptError(kv_pb2.ERROR_CODE_UNAVAILABLE, f"{endpoint.address}: {error}")

    def _get_metadata(self) -> list[tuple[str, str]]:
        return [("tidemark-cluster-id", str(self.cluster_id))]

    def _call_concurrently(
        self, method: str, request: Message, timeout: float, hedge_delay: float, *, repeats: bool = False
    ) -> Generator[tuple[int, bytes | AttemptError], None, None]:
        """Call each endpoint, and yield its index and result. The next call starts after a result or hedge_delay.

        With repeats, an endpoint is called again after a retryable failure, until timeout.
        """
        self.check_open()
        start_time = hedge_time = time.monotonic()
        encoded = request.SerializeToString()
        first_index, endpoint_count = self._preferred_index, len(self._endpoints)
        # The index of each endpoint that is yet to be called, and the earliest time of that call.
        unsent = deque(((first_index + offset) % endpoint_count, start_time) for offset in range(endpoint_count))
        pending: dict[grpc.Future, int] = {}
        completed: queue.SimpleQueue[grpc.Future] = queue.SimpleQueue()
        result: bytes | AttemptError
        try:
            while (unsent or pending) and (remaining := start_time + timeout - (now := time.monotonic())) > 0:
                delay = max(hedge_time, unsent[0][1]) - now if unsent else remaining
                if delay <= 0:
                    index, _ = unsent.popleft()
                    try:
                        future = self._endpoints[index].get_method(method).future(encoded, timeout=remaining, metadata=self._get_metadata())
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
