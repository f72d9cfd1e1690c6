"""A call's timeout, cluster, cutoff and feed start are those of its beginning, however long it then waits."""

import asyncio
import copy
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, closing, suppress

import grpc
import pytest
from conftest import Cluster
from test_successors import SPAN, TIMESTAMP, Node, list_requests

import tidemark
from tidemark import Client, Span, aio
from tidemark._retry import Retry
from tidemark.proto import kv_pb2


@pytest.fixture
def node(monkeypatch: pytest.MonkeyPatch) -> Iterator[Node]:
    """A scripted node. An asynchronous client of it has one thread for each kind of call, so that a second call queues."""
    monkeypatch.setattr("tidemark.aio._MAX_THREAD_COUNT", 1)
    monkeypatch.setattr("tidemark._connection._CLUSTER_CHECK_SECONDS", 20)
    started = Node()
    server = grpc.server(ThreadPoolExecutor(4), handlers=[started])
    started.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    yield started
    server.stop(None).wait()


def test_timeout_includes_the_wait_for_a_thread(node: Node, monkeypatch: pytest.MonkeyPatch) -> None:
    timeout, wait_seconds = 60, 1
    deadlines: list[float] = []
    get_remaining_seconds = Retry.get_remaining_seconds

    def record_deadline(retry: Retry) -> float:
        remaining_seconds = get_remaining_seconds(retry)
        deadlines.append(time.monotonic() + remaining_seconds)
        return remaining_seconds

    async def run_queued_put() -> float:
        async with await aio.connect([node.address], timeout=timeout) as client:
            monkeypatch.setattr(Retry, "get_remaining_seconds", record_deadline)
            start_time = time.monotonic()
            client._executor.submit(time.sleep, wait_seconds)
            await client.put(b"a/1", b"")
            return start_time

    start_time = asyncio.run(run_queued_put())
    assert min(deadlines) < start_time + timeout + wait_seconds


def test_queued_call_sends_nothing_to_the_successor(node: Node) -> None:
    is_queued = threading.Event()

    def replace_cluster() -> bool:
        is_queued.wait(60)
        is_predecessor, node.ancestry = node.ancestry == (7,), (7, 8)
        return is_predecessor

    async def run_purges() -> None:
        async with await aio.connect([node.address]) as client:
            node.after_call = replace_cluster
            purges = [asyncio.create_task(client.delete_range(SPAN, cutoff=TIMESTAMP)) for _ in range(2)]
            await asyncio.sleep(0)
            is_queued.set()
            for purge in purges:
                with suppress(tidemark.ClusterReplacedError, tidemark.OutcomeUnknownError):
                    await purge

    asyncio.run(run_purges())
    assert list_requests([node], 8) == []


def test_cutoff_does_not_wait_for_the_write_of_another_purge(node: Node) -> None:
    cutoff_timeout = 1.0

    def delay_first_write() -> bool:
        if len(node.calls) == 1 and node.calls[0][1] == "Write":
            time.sleep(1.5 * cutoff_timeout)
        return False

    async def run_purges() -> None:
        async with await aio.connect([node.address], cutoff_timeout=cutoff_timeout) as client:
            node.after_call = delay_first_write
            await asyncio.gather(client.delete_range(SPAN, cutoff=TIMESTAMP), client.delete_range(SPAN))

    asyncio.run(run_purges())


def test_feed_starts_at_the_call(client: Client) -> None:
    with closing(client.watch(Span.from_prefix(b"lazy/"))) as events:
        put = client.put(b"lazy/key", b"")
        assert next(events).timestamp < put.commit_timestamp


@pytest.mark.parametrize("is_read", [False, True])
def test_asynchronous_feed_starts_before_a_call_that_overtakes_it(
    cluster: Cluster, client: Client, monkeypatch: pytest.MonkeyPatch, is_read: bool
) -> None:
    prefix, is_overtaken, open_feed = b"overtaken/%d/" % is_read, threading.Event(), Client._open_feed
    monkeypatch.setattr(Client, "_open_feed", lambda *arguments: (is_overtaken.wait(1), open_feed(*arguments))[1])

    async def run_test() -> None:
        async with await aio.connect(cluster.addresses) as db:
            await db.get(b"overtaken")
            earlier = await db.put(prefix + b"earlier", b"")
            async with aclosing(db.watch(Span.from_prefix(prefix))) as events:
                await db.get(b"another span")
                if is_read:
                    await db.scan_page(Span.from_prefix(prefix))
                    put = client.put(prefix + b"later", b"")
                else:
                    put = await db.put(prefix + b"later", b"")
                is_overtaken.set()
                assert earlier.commit_timestamp <= (await anext(events)).timestamp < put.commit_timestamp

    asyncio.run(run_test())


def test_cutoff_does_not_wait_for_the_copy_of_its_batch(node: Node, monkeypatch: pytest.MonkeyPatch) -> None:
    """The copy advances the clock, as that of 700,000 puts does with the default cutoff_timeout."""
    cutoff_timeout, clock_offset = 20.0, 0.0
    get_monotonic_time, copy_deeply = time.monotonic, copy.deepcopy

    def copy_slowly(original: object) -> object:
        nonlocal clock_offset
        clock_offset += 1.5 * cutoff_timeout
        return copy_deeply(original)

    monkeypatch.setattr("time.monotonic", lambda: get_monotonic_time() + clock_offset)
    monkeypatch.setattr("copy.deepcopy", copy_slowly)
    with Client([node.address], timeout=120, cutoff_timeout=cutoff_timeout) as client:
        client.write(tidemark.Batch().delete_range(SPAN).put(b"a/1", b""))
    assert kv_pb2.WriteRequest.FromString(node.calls[-1][2]).cutoff == TIMESTAMP


@pytest.mark.parametrize("fault", [None, "denied", "unavailable"])
def test_purges_share_a_cutoff_and_fail_alone(node: Node, monkeypatch: pytest.MonkeyPatch, fault: str | None) -> None:
    monkeypatch.setattr("tidemark.aio._MAX_THREAD_COUNT", 16)
    spans, serve_call = [Span.from_prefix(b"%03d" % index) for index in range(64)], node.serve_call

    def refuse_one_span(path: str, request: bytes, context: grpc.ServicerContext) -> bytes:
        if (
            fault
            and path.endswith("GetTimestamp")
            and b"017" in [span.start for span in kv_pb2.GetTimestampRequest.FromString(request).spans]
        ):
            context.abort(grpc.StatusCode.PERMISSION_DENIED if fault == "denied" else grpc.StatusCode.UNAVAILABLE, fault)
        return serve_call(path, request, context)

    async def run_purges() -> list[object]:
        async with await aio.connect([node.address], timeout=60, cutoff_timeout=8 if fault == "unavailable" else 60) as client:
            return await asyncio.gather(*map(client.delete_range, spans), return_exceptions=True)

    monkeypatch.setattr(node, "serve_call", refuse_one_span)
    errors = {index: type(result) for index, result in enumerate(asyncio.run(run_purges())) if isinstance(result, Exception)}
    assert errors == {None: {}, "denied": {17: tidemark.PermissionDeniedError}, "unavailable": {17: tidemark.CutoffTimeoutError}}[fault]
    assert [method for _, method, _ in node.calls].count("GetTimestamp") <= (14 if fault else 1)


def test_read_of_an_idle_shard_does_not_lower_the_start_of_a_feed(node: Node, monkeypatch: pytest.MonkeyPatch) -> None:
    """The node's scans have a lower timestamp than the feed's start."""

    def open_feed(_client: Client, _span: Span, start: int | None, *_: object) -> Iterator[list[tidemark.ResolvedEvent]]:
        yield [tidemark.ResolvedEvent(start or TIMESTAMP + 5, 7)]

    async def read_start() -> int:
        async with await aio.connect([node.address]) as db, aclosing(db.watch(SPAN)) as events:
            await db.scan_page(SPAN)
            return (await anext(events)).timestamp

    monkeypatch.setattr(Client, "_open_feed", open_feed)
    assert asyncio.run(read_start()) == TIMESTAMP + 5


@pytest.fixture
def feed_release(monkeypatch: pytest.MonkeyPatch) -> Iterator[threading.Event]:
    """No feed starts until the event is set."""
    release = threading.Event()

    def open_feed(*_: object) -> Iterator[list[tidemark.ResolvedEvent]]:
        release.wait(120)
        yield [tidemark.ResolvedEvent(TIMESTAMP, 7)]

    monkeypatch.setattr(Client, "_open_feed", open_feed)
    yield release
    release.set()


@pytest.mark.usefixtures("feed_release")
@pytest.mark.parametrize("is_iterated", [False, True])
def test_closed_feed_releases_the_calls_that_wait_for_its_start(node: Node, is_iterated: bool) -> None:
    async def run_test() -> None:
        async with await aio.connect([node.address], timeout=20) as db:
            async with aclosing(db.watch(SPAN)) as events:
                waiting_put = asyncio.create_task(db.put(b"a/1", b""))
                await asyncio.sleep(0)
                if is_iterated:
                    with suppress(TimeoutError):
                        await asyncio.wait_for(anext(events), 0.1)
            assert (await waiting_put).commit_timestamp == (await db.put(b"a/1", b"")).commit_timestamp == TIMESTAMP

    asyncio.run(run_test())


def test_calls_that_wait_for_a_feed_delay_no_other_key(node: Node, feed_release: threading.Event) -> None:
    async def read_rows(db: aio.Client) -> list[tidemark.Row]:
        return [row async for row in db.scan(SPAN, limit=1000)]

    def list_data_methods() -> list[str]:
        return sorted(method for _, method, _ in node.calls if method not in ("GetRoutes", "GetTimestamp"))

    async def run_test() -> None:
        async with await aio.connect([node.address], timeout=120, cutoff_timeout=60) as db, aclosing(db.watch(SPAN)):
            cancelled_put = asyncio.create_task(db.put(b"a/2", b""))
            waiting_calls = asyncio.gather(db.put(b"a/1", b""), db.delete_range(SPAN), db.multi_get(iter([b"a/1"])), read_rows(db))
            await asyncio.sleep(0)
            await asyncio.wait_for(db.put(b"b/1", b""), 20)
            cancelled_put.cancel()
            await db.put(b"b/2", b"")
            assert list_data_methods() == ["Write"] * 2
            feed_release.set()
            await waiting_calls
            assert list_data_methods() == ["MultiGet", "Scan"] + ["Write"] * 4

    asyncio.run(run_test())


@pytest.mark.usefixtures("feed_release")
def test_purge_that_times_out_behind_a_feed_is_not_sent(node: Node) -> None:
    async def run_test() -> None:
        async with await aio.connect([node.address], timeout=3) as db, aclosing(db.watch(SPAN)):
            with pytest.raises(tidemark.UnavailableError, match="has not started") as raised:
                await db.delete_range(SPAN, cutoff=TIMESTAMP)
            assert (raised.type, raised.value.cutoff) == (tidemark.UnavailableError, TIMESTAMP)

    asyncio.run(run_test())
    assert "Write" not in [method for _, method, _ in node.calls]


def test_timestamp_waits_for_the_start_of_an_earlier_feed(node: Node, feed_release: threading.Event) -> None:
    async def run_test() -> None:
        async with await aio.connect([node.address], timeout=120, cutoff_timeout=60) as db, aclosing(db.watch(SPAN)):
            waiting_call = asyncio.create_task(db.get_timestamp(Span.from_prefix(b"c/"), SPAN))
            await asyncio.wait([waiting_call], timeout=1)
            await db.get_timestamp(Span.from_prefix(b"b/"))
            assert [method for _, method, _ in node.calls] == ["GetTimestamp"]
            feed_release.set()
            assert await waiting_call == TIMESTAMP

    asyncio.run(run_test())


@pytest.mark.usefixtures("feed_release")
def test_cutoff_timeout_includes_the_wait_for_a_feed(node: Node) -> None:
    async def run_test() -> None:
        async with await aio.connect([node.address], timeout=120, cutoff_timeout=1) as db, aclosing(db.watch(SPAN)):
            with pytest.raises(tidemark.CutoffTimeoutError, match="has not started"):
                await db.get_timestamp(SPAN)

    asyncio.run(run_test())
    assert node.calls == []


def test_stamped_put_is_in_an_earlier_feed_of_its_final_key(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    is_overtaken, open_feed = threading.Event(), Client._open_feed
    monkeypatch.setattr(Client, "_open_feed", lambda *arguments: (is_overtaken.wait(1), open_feed(*arguments))[1])

    async def run_test() -> None:
        async with await aio.connect(cluster.addresses) as db, aclosing(db.watch(Span(b"stamped/\x01", b"stamped/\x80"))) as events:
            put = await db.write(tidemark.Batch().put_stamped(b"stamped/", b""))
            is_overtaken.set()
            assert (await anext(events)).timestamp < put.commit_timestamp

    asyncio.run(run_test())
