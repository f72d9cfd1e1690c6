"""The asyncio client."""

import asyncio
import inspect
import threading
import time
from contextlib import aclosing

import pytest
from conftest import Cluster

import tidemark
from tidemark import Batch, Client, PutEvent, ResolvedEvent, Span, aio


def test_every_method_has_the_parameters_of_the_synchronous_one() -> None:
    for name, method in inspect.getmembers(Client, inspect.isfunction):
        if not name.startswith("_"):
            assert inspect.signature(getattr(aio.Client, name)).parameters == inspect.signature(method).parameters, name


def test_concurrent_writes_pages_and_receipts(cluster: Cluster) -> None:
    async def run_test() -> None:
        span, keys = Span.from_prefix(b"aio/"), [b"aio/%04d" % index for index in range(1200)]
        async with await aio.connect(cluster.addresses, cutoff_timeout=20) as client:
            await asyncio.gather(*(client.put(key, b"value") for key in keys))
            assert [row.key async for row in client.scan(span)] == keys
            assert [row.key async for row in client.scan(span, reverse=True, limit=2)] == [keys[-1], keys[-2]]
            result = await client.delete_range(span, name="aio-purge")
            assert await client.count_rows(span) == 0
            assert [purge.id async for purge in client.list_purges(span)] == [result.purge_id]
            assert result.purge_id is not None
            with pytest.raises(TimeoutError, match="not reported erased"):
                await client.wait_for_erasure(result.purge_id, timeout=0.2)
        with pytest.raises(tidemark.ClosedError):
            await client.get(keys[0])

    asyncio.run(run_test())


def test_late_coroutine_does_not_purge_later_rows(cluster: Cluster) -> None:
    async def run_test() -> None:
        async with await aio.connect(cluster.addresses) as client:
            purge = client.delete_range(Span.from_prefix(b"aio-late/"))
            await asyncio.sleep(0.3)
            await client.put(b"aio-late/1", b"")
            with pytest.raises(tidemark.CutoffTimeoutError):
                await purge
            assert await client.get(b"aio-late/1") is not None

    asyncio.run(run_test())


def test_write_ignores_later_changes_of_its_batch(cluster: Cluster) -> None:
    async def run_test() -> None:
        async with await aio.connect(cluster.addresses) as client:
            batch = Batch().put(b"aio-batch/1", b"")
            write = client.write(batch)
            batch.put(b"aio-batch/2", b"")
            await write
            assert await client.count_rows(Span.from_prefix(b"aio-batch/")) == 1

    asyncio.run(run_test())


def test_blocked_calls_do_not_delay_a_purge_and_a_cancelled_queued_write_is_not_sent(cluster: Cluster) -> None:
    async def run_test() -> None:
        async with await aio.connect(cluster.addresses, cutoff_timeout=20) as client:
            await client.put(b"aio-queue/1", b"")
            unblocked = threading.Event()
            blocked_calls = asyncio.gather(*(client._run_call(unblocked.wait) for _ in range(aio._MAX_THREAD_COUNT)))
            try:
                write = asyncio.create_task(client.put(b"aio-queue/2", b""))
                await asyncio.sleep(0)
                await asyncio.wait_for(client.delete_range(Span.from_prefix(b"aio-queue/")), 60)
                write.cancel()
                await asyncio.wait([write])
            finally:
                unblocked.set()
            await blocked_calls
            assert await client.count_rows(Span.from_prefix(b"aio-queue/")) == 0

    asyncio.run(run_test())


def test_cancelled_feed_releases_its_thread(cluster: Cluster) -> None:
    async def run_test() -> None:
        async with await aio.connect(cluster.addresses) as client:
            async with aclosing(client.watch(Span.from_prefix(b"aio-feed/"))) as events:
                assert isinstance(await anext(events), ResolvedEvent)
                await client.put(b"aio-feed/1", b"value")
                puts = (event async for event in events if isinstance(event, PutEvent))
                assert (await anext(puts)).value == b"value"
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(anext(puts), 0.1)
            deadline = time.monotonic() + 60
            while any(thread.name.startswith("tidemark-feed") for thread in threading.enumerate()):
                assert time.monotonic() < deadline
                await asyncio.sleep(0.05)

    asyncio.run(run_test())
