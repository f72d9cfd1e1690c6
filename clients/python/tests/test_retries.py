"""Retries, through a proxy that loses the responses of a real cluster or replaces them with errors."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import grpc
import pytest
from conftest import Cluster
from google.rpc import status_pb2  # type: ignore[import-untyped, unused-ignore]
from grpc_status import rpc_status

import tidemark
from tidemark import Client, Span
from tidemark._retry import AttemptError, Retry, Sequencer
from tidemark.proto import kv_pb2, purges_pb2


@dataclass
class Proxy:
    channel: Any
    # The outcomes of the next writes: an error code, or a function that runs after the write, whose response is then lost.
    faults: list[kv_pb2.ErrorCode | Callable[[], object]] = field(default_factory=list)
    # If set, a write with claims_only takes none of the faults.
    forwards_claims: bool = False
    # The timestamp of the injected errors.
    error_timestamp: int = 0
    writes: list[kv_pb2.WriteRequest] = field(default_factory=list)
    # The fence token of each change of seals, and a function that runs before the first.
    fence_tokens: list[int] = field(default_factory=list)
    before_seal_change: Callable[[], object] | None = None
    cutoff_count: int = 0
    clock_offset: float = 0
    cutoff_duration: float = 0
    # If set, each scan returns at most one row, and this runs before its response.
    after_short_page: Callable[[], object] | None = None

    def service(self, details: Any) -> Any:
        return grpc.unary_unary_rpc_method_handler(lambda request, context: self.forward_call(details.method, request, context))

    def forward_call(self, method: str, request: bytes, context: Any) -> Any:
        if method.endswith("/GetTimestamp"):
            self.cutoff_count += 1
            self.clock_offset += self.cutoff_duration
        if method.endswith("/Scan") and self.after_short_page:
            response = self.channel.unary_unary(method)(request + kv_pb2.ScanRequest(limit=1).SerializeToString())
            self.after_short_page()
            return response
        if self.before_seal_change and method.endswith(("Seal", "/Write")):
            is_write = method.endswith("/Write")
            fence = kv_pb2.WriteRequest.FromString(request).purge.fence if is_write else purges_pb2.SealRequest.FromString(request).fence
            self.fence_tokens.append(fence.token)
            if len(self.fence_tokens) == 1:
                self.before_seal_change()
            try:
                return self.channel.unary_unary(method)(request)
            except grpc.RpcError as error:
                context.abort_with_status(rpc_status.to_status(rpc_status.from_call(error)))
        if method.endswith("/Write"):
            self.writes.append(kv_pb2.WriteRequest.FromString(request))
            if self.faults and not (self.forwards_claims and self.writes[-1].purge.claims_only):
                fault, status = self.faults.pop(0), status_pb2.Status(code=grpc.StatusCode.UNAVAILABLE.value[0], message="injected")
                if callable(fault):
                    self.channel.unary_unary(method)(request)
                    fault()
                else:
                    status.details.add().Pack(kv_pb2.Error(code=fault, message="injected", timestamp=self.error_timestamp))
                context.abort_with_status(rpc_status.to_status(status))
        return self.channel.unary_unary(method)(request)


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[Proxy]:
    with grpc.insecure_channel(cluster.addresses[0], [("grpc.enable_http_proxy", 0)]) as channel:
        yield Proxy(channel)


@pytest.fixture
def proxied(proxy: Proxy) -> Iterator[Client]:
    server = grpc.server(ThreadPoolExecutor(2), handlers=[proxy])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    with Client([f"127.0.0.1:{port}"], cutoff_timeout=20) as client:
        yield client
    server.stop(None).wait()


def test_retried_put_does_not_restore_a_purged_row(client: Client, proxy: Proxy, proxied: Client) -> None:
    proxy.faults = [lambda: client.delete_range(Span.from_prefix(b"retried-put/"))]
    proxied.put(b"retried-put/1", b"")
    assert len(proxy.writes) >= 2
    assert client.get(b"retried-put/1") is None


@pytest.mark.parametrize("operation", ["create", "remove", "purge"])
def test_change_of_seals_replaces_a_stale_fence(client: Client, proxy: Proxy, proxied: Client, operation: str) -> None:
    span = Span.from_prefix(f"fenced-{operation}/".encode())
    proxy.before_seal_change = lambda: client.create_seal(span) if operation == "remove" else client.remove_all_seals(span)
    if operation == "create":
        proxied.create_seal(span)
    elif operation == "remove":
        proxied.remove_all_seals(span)
    else:
        proxied.delete_range(span, seal=True)
    assert 0 < proxy.fence_tokens[0] < proxy.fence_tokens[-1]
    assert client.list_seals(span) == ([] if operation == "remove" else [span])


def test_retried_purge_keeps_its_cutoff_and_changes_its_id_only_after_an_abort(client: Client, proxy: Proxy, proxied: Client) -> None:
    span = Span.from_prefix(b"retried-purge/")
    client.put(b"retried-purge/old", b"")
    proxy.faults = [kv_pb2.ERROR_CODE_OVERLOADED, kv_pb2.ERROR_CODE_ABORTED, lambda: client.put(b"retried-purge/new", b"")]
    result = proxied.delete_range(span)
    assert [(write.id.sequence, write.cutoff) for write in proxy.writes[:4]] == [(sequence, result.cutoff) for sequence in (1, 1, 2, 2)]
    assert proxy.cutoff_count == 1
    assert [row.key for row in client.scan(span)] == [b"retried-purge/new"]


@pytest.mark.parametrize(
    ("codes", "expected"),
    [
        ([kv_pb2.ERROR_CODE_CONFLICT, kv_pb2.ERROR_CODE_DISK_FULL], tidemark.DiskFullError),
        ([kv_pb2.ERROR_CODE_CUTOFF_TIMEOUT], tidemark.CutoffTimeoutError),
        ([kv_pb2.ERROR_CODE_REQUEST_EXPIRED], tidemark.OutcomeUnknownError),
        ([kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, kv_pb2.ERROR_CODE_DISK_FULL], tidemark.OutcomeUnknownError),
        ([lambda: None, kv_pb2.ERROR_CODE_PERMISSION_DENIED], tidemark.OutcomeUnknownError),
        ([kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, kv_pb2.ERROR_CODE_PRECONDITION_FAILED], tidemark.PreconditionFailedError),
        ([kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, kv_pb2.ERROR_CODE_ABORTED, kv_pb2.ERROR_CODE_DISK_FULL], tidemark.DiskFullError),
    ],
)
def test_write_is_reported_as_not_applied_only_if_no_attempt_was(
    proxy: Proxy, proxied: Client, codes: list[Any], expected: type[tidemark.TidemarkError]
) -> None:
    proxy.faults = list(codes)
    with pytest.raises(expected) as raised:
        proxied.delete_range(Span.from_prefix(b"failed/"))
    assert [write.cutoff for write in proxy.writes] == [raised.value.cutoff] * len(codes)


def test_expired_write_takes_the_required_id_timestamp_only_if_no_attempt_was_applied(proxy: Proxy, proxied: Client) -> None:
    proxy.faults, proxy.error_timestamp = [kv_pb2.ERROR_CODE_REQUEST_EXPIRED], time.time_ns() + 60 * 10**9
    proxied.put(b"required-id/1", b"")
    assert proxy.writes[-1].id.timestamp == proxy.error_timestamp
    proxy.faults = [kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, kv_pb2.ERROR_CODE_REQUEST_EXPIRED]
    with pytest.raises(tidemark.OutcomeUnknownError):
        proxied.put(b"required-id/2", b"")


def test_write_carries_the_highest_received_timestamp(client: Client, proxy: Proxy, proxied: Client) -> None:
    first = proxied.put(b"after/1", b"")
    proxied.put(b"after/2", b"")
    assert proxy.writes[-1].after_timestamp == first.commit_timestamp
    other = client.put(b"after/3", b"")
    proxied.get(b"after/3")
    proxied.put(b"after/4", b"")
    assert proxy.writes[-1].after_timestamp >= other.commit_timestamp


def test_cutoff_that_is_late_by_the_callers_clock_is_not_used(proxy: Proxy, proxied: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    read_clock = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: read_clock() + proxy.clock_offset)
    proxy.cutoff_duration = 21
    with pytest.raises(tidemark.CutoffTimeoutError) as raised:
        proxied.delete_range(Span.from_prefix(b"late/"))
    assert (raised.value.cutoff, proxy.cutoff_count, proxy.writes) == (None, 1, [])


def test_unanswered_write_keeps_its_result_in_the_cluster() -> None:
    sequencer, requests = Sequencer(), [kv_pb2.WriteRequest() for _ in range(3)]
    with sequencer.assign_id(requests[0]), sequencer.assign_id(requests[1]):
        pass
    with sequencer.assign_id(requests[2]):
        assert [request.lowest_unanswered_sequence for request in requests] == [1, 1, 3]


def test_page_continues_after_short_responses(client: Client, proxy: Proxy, proxied: Client) -> None:
    keys = [b"short-page/%d" % index for index in range(4)]
    for key in keys:
        client.put(key, b"")
    proxy.after_short_page = lambda: client.delete(keys[1])
    page = proxied.scan_page(Span.from_prefix(b"short-page/"), limit=3)
    assert [row.key for row in page.rows] == keys[:3]
    assert page.remaining_span is not None


def test_named_purge_has_an_unknown_outcome_only_after_its_cutoff_is_stored(client: Client, proxy: Proxy, proxied: Client) -> None:
    span = Span.from_prefix(b"claimed/")
    client.put(b"claimed/old", b"")
    proxy.faults = [kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, kv_pb2.ERROR_CODE_REQUEST_EXPIRED]
    with pytest.raises(tidemark.TidemarkError) as raised:
        proxied.delete_range(span, name="claimed")
    assert not isinstance(raised.value, tidemark.OutcomeUnknownError)
    assert [write.purge.claims_only for write in proxy.writes] == [True, True]

    proxy.faults = [lambda: client.put(b"claimed/new", b"")]
    result = proxied.delete_range(span, name="claimed")
    assert [write.purge.claims_only for write in proxy.writes[2:]] == [True, True, False]
    assert not result.already_run
    assert [row.key for row in client.scan(span)] == [b"claimed/new"]


@pytest.mark.parametrize(
    ("first_code", "later_code", "expected"),
    [
        (kv_pb2.ERROR_CODE_OVERLOADED, kv_pb2.ERROR_CODE_OVERLOADED, tidemark.OverloadedError),
        (kv_pb2.ERROR_CODE_OVERLOADED, kv_pb2.ERROR_CODE_PERMISSION_DENIED, tidemark.PermissionDeniedError),
        (kv_pb2.ERROR_CODE_UNAVAILABLE, kv_pb2.ERROR_CODE_OVERLOADED, tidemark.UnavailableError),
        (None, kv_pb2.ERROR_CODE_OVERLOADED, tidemark.UnavailableError),
        (None, kv_pb2.ERROR_CODE_PERMISSION_DENIED, tidemark.UnavailableError),
    ],
)
def test_named_purge_is_refused_only_if_its_name_is_unchanged(
    client: Client, monkeypatch: pytest.MonkeyPatch, first_code: int | None, later_code: int, expected: type[Exception]
) -> None:
    codes = [first_code, later_code]  # None stands for a stored claim.

    def call_method(_method: str, _request: Any, _response_type: Any, retry: Retry) -> kv_pb2.WriteResponse:
        while (code := codes.pop(0)) is not None:
            if not codes:
                monkeypatch.setattr(retry, "get_remaining_seconds", lambda: 0)
            retry.wait_after_failure(AttemptError(code, "injected"))
        return kv_pb2.WriteResponse()

    monkeypatch.setattr(client._connection, "call_method", call_method)
    with pytest.raises(expected):
        client.delete_range(Span.from_prefix(b"refused/"), name="refused", cutoff=time.time_ns())


def test_node_with_an_earlier_api_version_is_refused(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tidemark._connection.API_VERSION", 1000)
    with pytest.raises(tidemark.InvalidArgumentError, match="expected at least 1000"):
        Client(cluster.addresses)


@pytest.mark.parametrize("code", [kv_pb2.ERROR_CODE_UNAVAILABLE, kv_pb2.ERROR_CODE_ABORTED])
def test_denial_of_a_sealed_purge_that_may_hold_its_name_is_an_interruption(proxy: Proxy, proxied: Client, code: kv_pb2.ErrorCode) -> None:
    proxy.faults = [code, kv_pb2.ERROR_CODE_PERMISSION_DENIED]
    with pytest.raises(tidemark.UnavailableError):
        proxied.delete_range(Span.from_prefix(b"denied-seal/"), name="denied-seal", seal=True)


def test_claim_that_is_refused_after_an_abort_is_released(client: Client, proxy: Proxy, proxied: Client) -> None:
    span = Span.from_prefix(b"aborted-claim/")
    proxy.faults = [lambda: None, kv_pb2.ERROR_CODE_ABORTED, kv_pb2.ERROR_CODE_INVALID_ARGUMENT]
    with pytest.raises(tidemark.InvalidArgumentError):
        proxied.delete_range(span, name="aborted-claim")
    client.put(b"aborted-claim/1", b"")
    client.delete_range(span, name="aborted-claim")
    assert client.get(b"aborted-claim/1") is None


def test_named_batch_of_point_deletes_applies_once(client: Client) -> None:
    batch = tidemark.Batch().delete(b"named-keys/2").delete(b"named-keys/1").set_purge_name("named-keys")
    first = client.write(batch)
    assert first.cutoff == first.commit_timestamp - 1
    assert list(client.get_named_purge("named-keys").keys) == [b"named-keys/1", b"named-keys/2"]
    client.put(b"named-keys/1", b"")
    assert client.write(batch).already_run
    assert client.get(b"named-keys/1") is not None


def test_refusal_after_a_lost_response_to_a_claim_is_an_interruption(proxy: Proxy, proxied: Client) -> None:
    proxy.faults = [lambda: None, kv_pb2.ERROR_CODE_PERMISSION_DENIED]
    with pytest.raises(tidemark.UnavailableError):
        proxied.delete_range(Span.from_prefix(b"lost-claim-response/"), name="lost-claim-response")


def test_failed_rerun_of_a_named_purge_reports_the_cutoff_of_its_claim(client: Client, proxy: Proxy, proxied: Client) -> None:
    span, cutoffs = Span.from_prefix(b"rerun-cutoff/"), []
    proxy.forwards_claims = True
    for _ in range(2):
        proxy.faults = [kv_pb2.ERROR_CODE_REQUEST_EXPIRED]
        with pytest.raises(tidemark.OutcomeUnknownError) as raised:
            proxied.delete_range(span, name="rerun-cutoff")
        cutoffs.append(raised.value.cutoff)
        client.put(b"rerun-cutoff/newer", b"")
    assert cutoffs == [client.delete_range(span, name="rerun-cutoff").cutoff] * 2


def test_write_is_refused_after_a_timestamp_that_the_cluster_never_issued(client: Client) -> None:
    client._connection.binding.observe_timestamp(time.time_ns() + 86_400 * 10**9)
    with pytest.raises(tidemark.InvalidArgumentError, match=r"after_timestamp .* is in the future"):
        client.put(b"far-ahead/1", b"")


@pytest.mark.parametrize(
    ("codes", "expected"),
    [
        ([None, kv_pb2.ERROR_CODE_DISK_FULL, None], tidemark.DiskFullError),
        ([None, kv_pb2.ERROR_CODE_DISK_FULL, kv_pb2.ERROR_CODE_PERMISSION_DENIED], tidemark.UnavailableError),
        ([None, kv_pb2.ERROR_CODE_OUTCOME_UNKNOWN, kv_pb2.ERROR_CODE_DISK_FULL], tidemark.OutcomeUnknownError),
    ],
)
def test_named_purge_releases_its_claim_only_after_a_certain_refusal(
    client: Client, monkeypatch: pytest.MonkeyPatch, codes: list[int | None], expected: type[Exception]
) -> None:
    flags: list[tuple[bool, bool]] = []

    def call_method(_method: str, request: Any, _response_type: Any, retry: Retry) -> kv_pb2.WriteResponse:
        while True:
            flags.append((request.purge.keeps_claim, request.purge.releases_claim))
            if (code := codes[len(flags) - 1]) is None:
                return kv_pb2.WriteResponse()
            retry.wait_after_failure(AttemptError(code, "injected"))

    monkeypatch.setattr(client._connection, "call_method", call_method)
    with pytest.raises(expected):
        client.delete_range(Span.from_prefix(b"refused/"), name="refused", cutoff=time.time_ns())
    assert flags == [(False, False), (True, False), (True, expected is not tidemark.OutcomeUnknownError)]


@pytest.mark.parametrize("is_refusal_lost", [False, True])
def test_rerun_has_the_first_cutoff_only_if_the_refusal_was_lost(
    client: Client, proxy: Proxy, proxied: Client, is_refusal_lost: bool
) -> None:
    name = f"lost-refusal-{is_refusal_lost}"
    span, sealed_span = Span.from_prefix(f"{name}/rows/".encode()), Span.from_prefix(f"{name}/sealed/".encode())
    batch = tidemark.Batch().delete_range(span).put(f"{name}/sealed/marker".encode(), b"").set_purge_name(name)
    client.create_seal(sealed_span)
    proxy.forwards_claims, proxy.faults = True, [lambda: None, kv_pb2.ERROR_CODE_REQUEST_EXPIRED]
    with pytest.raises(tidemark.OutcomeUnknownError if is_refusal_lost else tidemark.SealedError):
        (proxied if is_refusal_lost else client).write(batch)
    client.remove_all_seals(sealed_span)
    client.put(f"{name}/rows/new".encode(), b"")
    client.write(batch)
    assert client.count_rows(span) == int(is_refusal_lost)


def test_refused_rerun_by_the_same_client_keeps_the_cutoff(client: Client, proxy: Proxy, proxied: Client) -> None:
    name, span = "refused-rerun", Span.from_prefix(b"refused-rerun/")
    cutoff = client.put(b"refused-rerun/old", b"").commit_timestamp
    proxy.forwards_claims, proxy.faults = True, [kv_pb2.ERROR_CODE_REQUEST_EXPIRED, kv_pb2.ERROR_CODE_DISK_FULL]
    with pytest.raises(tidemark.OutcomeUnknownError):
        proxied.delete_range(span, name=name, cutoff=cutoff)
    first_run_ids = {write.purge.run_id for write in proxy.writes}
    later_cutoff = client.put(b"refused-rerun/new", b"").commit_timestamp
    proxy.writes.clear()
    with pytest.raises(tidemark.DiskFullError):
        proxied.delete_range(span, name=name, cutoff=cutoff)
    assert client.delete_range(span, name=name, cutoff=later_cutoff).cutoff == cutoff
    assert client.count_rows(span) == 1
    rerun_ids = {write.purge.run_id for write in proxy.writes}
    assert len(first_run_ids) == len(rerun_ids) == 1
    assert first_run_ids != rerun_ids
