import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import grpc
import pytest
from conftest import Cluster, prefer_first_endpoint, run_command, start_cluster

import tidemark
from tidemark import Batch, Client, Span, tuples


def test_tuple_purge_spares_other_tenants_and_later_writes(client: Client) -> None:
    for tenant in ("12", "123", "12\x00"):
        before = client.put(("purge", tenant, 1), b"old")
    result = client.write(Batch().put(("purge", "12", 2), b"new").delete_range(Span.from_tuple(("purge", "12"))))
    assert result.cutoff is not None and before.commit_timestamp <= result.cutoff < result.commit_timestamp
    assert [tuples.unpack(row.key)[1:] for row in client.scan(Span.from_tuple(("purge",)))] == [("12", 2), ("12\x00", 1), ("123", 1)]
    assert client.get(("purge", "12", 1), read_timestamp=before.commit_timestamp) is not None


def test_explicit_cutoff_spares_newer_rows(client: Client) -> None:
    span = Span.from_prefix(b"retention/")
    first = client.put(b"retention/1", b"")
    client.put(b"retention/2", b"")
    client.delete_range(span, cutoff=datetime.now(UTC) - timedelta(hours=1))
    assert client.get(b"retention/1") == tidemark.Row(b"retention/1", b"", first.commit_timestamp)
    client.delete_range(span, cutoff=first.commit_timestamp)
    assert [row.key for row in client.scan(span)] == [b"retention/2"]
    client.delete(b"retention/2")
    assert client.get(b"retention/2") is None


@pytest.mark.parametrize("reverse", [False, True])
def test_scan_reads_all_pages_at_one_timestamp(client: Client, reverse: bool) -> None:
    span, batch = Span.from_prefix(b"scan/"), Batch()
    expected = sorted((b"scan/%04d" % index for index in range(2500)), reverse=reverse)
    for key in expected:
        batch.put(key, key)
    client.write(batch)
    assert [row.key for row in client.scan(span, limit=1001, reverse=reverse)] == expected[:1001]
    rows = client.scan(span, reverse=reverse)
    client.delete_range(span)
    assert [row.key for row in rows] == expected
    assert list(client.scan(span)) == []


def test_prefix_that_ends_in_the_highest_byte() -> None:
    assert Span.from_prefix(b"a\xff") == Span(b"a\xff", b"b")
    assert Span.from_prefix(b"\xff\xff") == Span(b"\xff\xff", unbounded_end=True)


def test_size_limits(client: Client) -> None:
    value, batch = os.urandom(4 << 20), Batch()
    client.put(b"large/0", value)
    assert [row.value for row in client.scan(Span.from_prefix(b"large/"))] == [value]
    with pytest.raises(tidemark.InvalidArgumentError):
        client.put(b"large/0", value + b"x")
    for index in range(5):
        batch.put(b"large/%d" % index, value)
    with pytest.raises(tidemark.InvalidArgumentError, match="above the limit"):
        client.write(batch)


def test_concurrent_increments_apply_once(client: Client) -> None:
    def increment_counter(_: int) -> None:
        while row := client.get(b"counter"):
            with suppress(tidemark.PreconditionFailedError):
                client.write(Batch().require_timestamp(b"counter", row.timestamp).put(b"counter", row.value + b"x"))
                return

    client.write(Batch().require_absent(b"counter").put(b"counter", b""))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, range(40)))
    with pytest.raises(tidemark.PreconditionFailedError) as raised:
        client.write(Batch().require_absent(b"counter").put(b"counter", b""))
    assert client.get(b"counter") == tidemark.Row(b"counter", b"x" * 40, raised.value.timestamp or 0)


def test_named_purge_runs_once_even_without_a_new_cutoff(client: Client, cluster: Cluster) -> None:
    span = Span.from_prefix(b"named/")
    with Client(cluster.addresses, cutoff_timeout=1e-9) as timing_out:
        with pytest.raises(tidemark.CutoffTimeoutError):
            timing_out.delete_range(span, name="offboard")
        first = client.delete_range(span, name="offboard")
        client.put(b"named/later", b"")
        for caller in (client, timing_out):
            assert caller.delete_range(span, name="offboard") == tidemark.WriteResult(
                first.commit_timestamp, first.cutoff, first.purge_id, True
            )
    assert not first.already_run
    assert client.get(b"named/later") is not None
    assert client.get_named_purge("offboard").id == first.purge_id
    with pytest.raises(tidemark.NotFoundError):
        client.get_named_purge("unknown")


def test_purge_list_crosses_pages(client: Client) -> None:
    expected = [client.delete_range(Span.from_tuple(("listed", index))).purge_id for index in range(105)]
    purges = list(client.list_purges(Span.from_tuple(("listed",))))
    assert [purge.id for purge in purges] == expected[::-1]
    assert [purge.id for purge in client.list_purges(committed_after=purges[1].commit_timestamp)] == expected[-1:]
    assert client.get_purge(purges[0].id).state == tidemark.PURGE_STATE_COMMITTED
    with pytest.raises(TimeoutError):
        client.wait_for_erasure(purges[0].id, timeout=0.1)


GUARDED_SPAN = Span.from_prefix(b"guarded/")
DESTRUCTIVE_CALLS: dict[str, Callable[[Client, Any], object]] = {
    "span": lambda client, value: client.delete_range(value),
    "prefix": lambda client, value: client.delete_range(Span.from_prefix(value)),
    "elements": lambda client, value: client.delete_range(Span.from_tuple(value)),
    "start": lambda client, value: client.delete_range(Span(value, b"z")),
    "end": lambda client, value: client.delete_range(Span(b"a", value)),
    "cutoff": lambda client, value: client.delete_range(GUARDED_SPAN, cutoff=value),
    "name": lambda client, value: client.delete_range(GUARDED_SPAN, name=value),
    "timestamp": lambda client, value: client.write(Batch().delete_range(GUARDED_SPAN).require_timestamp(b"guarded/1", value)),
    "key": lambda client, value: client.write(Batch().delete_range(GUARDED_SPAN).require_absent(value)),
}


@pytest.mark.parametrize("parameter", DESTRUCTIVE_CALLS)
def test_empty_argument_is_refused_and_removes_nothing(client: Client, parameter: str) -> None:
    client.put(b"guarded/1", b"kept")
    empty_values: list[object] = [None, b"", "", (), [], 0, 0.0, False]
    for value in empty_values:
        with pytest.raises(tidemark.InvalidArgumentError, match=parameter):
            DESTRUCTIVE_CALLS[parameter](client, value)
    assert client.get(b"guarded/1") is not None


def test_invalid_cutoff_or_value_is_refused(client: Client) -> None:
    client.put(b"guarded/1", b"kept")
    now = datetime.now(UTC)
    values: list[Any] = [None, True, -1, 2**64, time.time(), int(time.time()), "1", now.replace(tzinfo=None), now + timedelta(days=1)]
    for value in [*values, datetime.fromtimestamp(0, UTC)]:
        with pytest.raises(tidemark.InvalidArgumentError):
            client.delete_range(GUARDED_SPAN, cutoff=value)
    for value in values:
        with pytest.raises(tidemark.InvalidArgumentError):
            client.put(b"guarded/1", value)
    with pytest.raises(tidemark.InvalidArgumentError):
        client.delete_range()
    assert [row.value for row in client.scan(GUARDED_SPAN)] == [b"kept"]


def test_closed_or_forked_client_refuses_calls(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as patch, pytest.raises(tidemark.ClosedError, match="fork"):
        patch.setattr(os, "getpid", lambda: -1)
        client.put(b"closed", b"")
    client.close()
    with pytest.raises(tidemark.ClosedError):
        client.get(b"closed")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_calls_fail_over_from_the_preferred_endpoint(binary: Path, tmp_path: Path, fault: signal.Signals) -> None:
    with start_cluster(binary, tmp_path, "--nodes=3") as cluster, Client(cluster.addresses, cutoff_timeout=10) as client:
        client.put(b"a/1", b"")
        os.kill(cluster.process_ids[0], fault)
        try:
            prefer_first_endpoint(client._connection)
            client.delete_range(Span.from_prefix(b"a/"))
            prefer_first_endpoint(client._connection)
            client.put(b"a/2", b"")
            assert [row.key for row in client.scan(Span.from_prefix(b"a/"))] == [b"a/2"]
        finally:
            if fault == signal.SIGSTOP:
                os.kill(cluster.process_ids[0], signal.SIGCONT)


def test_other_cluster_serves_no_call(binary: Path, tmp_path: Path, cluster: Cluster, client: Client) -> None:
    with start_cluster(binary, tmp_path, "--nodes=1") as other, Client(other.addresses) as other_client:
        with pytest.raises(tidemark.InvalidArgumentError, match="several clusters"):
            Client(other.addresses + cluster.addresses)
        with Client(other.addresses + cluster.addresses, cluster_id=client.cluster_id) as mixed:
            prefer_first_endpoint(mixed._connection)
            mixed.put(b"bound", b"")
        assert client.get(b"bound") is not None
        assert other_client.get(b"bound") is None


def test_mutual_tls_roles_and_erasure(binary: Path, tmp_path: Path) -> None:
    certs = tmp_path / "certs"
    for arguments in (["create-ca"], ["create-node", "127.0.0.1"], ["create-client", "admin"], ["create-client", "chat"]):
        run_command(binary, "cert", *arguments, "--certs-dir", certs)
    with start_cluster(binary, tmp_path / "cluster", "--nodes=1", "--certs-dir", certs, "--history=1s", "--erasure-deadline=5s") as cluster:
        for arguments in (["grant", "chat", "read,write,range-delete", "--tuple=12"], ["assign", "chat", "chat"], ["wait"]):
            run_command(binary, "role", *arguments, "--certs-dir", certs, "--endpoints", cluster.addresses[0])
        files = [(certs / name).read_bytes() for name in ("ca.crt", "client.chat.key", "client.chat.crt")]
        with Client(cluster.addresses, credentials=grpc.ssl_channel_credentials(*files)) as client:
            assert client.get((12, 1)) is None
        with Client(cluster.addresses, credentials=tidemark.load_credentials(certs, "chat"), cutoff_timeout=20) as client:
            written = client.put((12, 1), b"hello")
            with pytest.raises(tidemark.PermissionDeniedError):
                client.put((13, 1), b"hello")
            with pytest.raises(tidemark.PermissionDeniedError):
                client.delete_range(Span.from_tuple((13,)))
            purge_id = client.delete_range(Span.from_tuple((12,))).purge_id
            assert purge_id and client.wait_for_erasure(purge_id, timeout=120).state == tidemark.PURGE_STATE_ERASED
            with pytest.raises(tidemark.BelowGCThresholdError):
                client.get((12, 1), read_timestamp=written.commit_timestamp)
        with pytest.raises(tidemark.TidemarkError):
            Client(cluster.addresses, timeout=0.5)


def test_retention_that_reaches_before_2020_removes_nothing(client: Client) -> None:
    span = Span.from_prefix(b"long-retention/")
    client.put(b"long-retention/1", b"")
    result = client.delete_range(span, cutoff=datetime(2010, 1, 1, tzinfo=UTC))
    assert (result.cutoff, client.count_rows(span)) == (datetime(2010, 1, 1, tzinfo=UTC).timestamp() * 10**9, 1)
    assert client.delete_range(span, cutoff=datetime(2020, 1, 1, tzinfo=UTC)).cutoff == 1_577_836_800 * 10**9
    with pytest.raises(tidemark.InvalidArgumentError):
        client.delete_range(span, cutoff=datetime(1970, 1, 1, tzinfo=UTC))
