"""Open bugs. Each test asserts the correct behavior, and fails once its mark is no longer needed."""

import asyncio
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import TypeVar

import grpc
import pytest
from test_successors import SPAN, TIMESTAMP, Node, list_requests

import tidemark
from tidemark import Client, Span, aio
from tidemark._retry import Retry

_Test = TypeVar("_Test", bound=Callable[..., None])


def expect_failure(name: str, raises: type[BaseException] = AssertionError) -> Callable[[_Test], _Test]:
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/{name}.md")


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


@expect_failure("aio-timeout-doubles")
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


@expect_failure("aio-queued-call-reaches-successor")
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


@expect_failure("purge-burst-cutoff-timeouts", tidemark.CutoffTimeoutError)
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


@expect_failure("watch-starts-at-first-iteration")
def test_feed_starts_at_the_call(client: Client) -> None:
    with closing(client.watch(Span.from_prefix(b"lazy/"))) as events:
        put = client.put(b"lazy/key", b"")
        assert next(events).timestamp < put.commit_timestamp


@expect_failure("python-large-batch-cutoff-timeout", tidemark.CutoffTimeoutError)
def test_cutoff_does_not_wait_for_the_size_check_of_its_batch(node: Node, monkeypatch: pytest.MonkeyPatch) -> None:
    """The size check advances the clock, as a batch of 700,000 puts does with the default cutoff_timeout."""
    cutoff_timeout, clock_offset = 20.0, 0.0
    get_monotonic_time = time.monotonic

    def check_size_slowly(_: object) -> None:
        nonlocal clock_offset
        clock_offset += 1.5 * cutoff_timeout

    monkeypatch.setattr("time.monotonic", lambda: get_monotonic_time() + clock_offset)
    monkeypatch.setattr("tidemark._client._check_batch_size", check_size_slowly)
    batch = tidemark.Batch()
    batch.delete_range(SPAN)
    batch.put(b"a/1", b"")
    with Client([node.address], timeout=120, cutoff_timeout=cutoff_timeout) as client:
        assert client.write(batch).cutoff == TIMESTAMP
