"""The client for asyncio. Threads run the calls of a tidemark.Client, so both have the same retries and guarantees."""

import asyncio
import copy
import functools
import math
import time
from collections.abc import AsyncGenerator, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from itertools import islice
from types import EllipsisType
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from tidemark._batch import Batch, create_purge_batch
from tidemark._client import Client as SynchronousClient
from tidemark._errors import OverloadedError
from tidemark._feed import Event
from tidemark._types import Row, Span, WriteResult, check_type
from tidemark.proto import purges_pb2

__all__ = ["Client", "connect"]

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_MAX_THREAD_COUNT = 64
_RECEIPTS_PER_CALL = 100


def _convert_method(
    method: Callable[Concatenate[SynchronousClient, _Parameters], _Result],
) -> Callable[Concatenate["Client", _Parameters], Coroutine[Any, Any, _Result]]:
    @functools.wraps(method)
    async def call_method(client: "Client", /, *arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> _Result:
        return await client._run_call(lambda: method(client._client, *arguments, **keywords))

    return call_method


class Client:
    """The result of connect. It has the methods of tidemark.Client, as coroutines and asynchronous generators.

    A cancelled write or change has an unknown outcome. A generator sends its first request when it is first iterated.
    """

    def __init__(self, client: SynchronousClient) -> None:
        self._client = check_type("client", client, SynchronousClient)
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "tidemark")
        # A cutoff has a short timeout, so it does not queue behind other calls.
        self._cutoff_executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "tidemark-cutoff")

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """End the calls in progress, and release the connections and threads."""
        await asyncio.to_thread(self._client.close)
        self._executor.shutdown(wait=False)
        self._cutoff_executor.shutdown(wait=False)

    @property
    def cluster_id(self) -> int:
        """See tidemark.Client.cluster_id."""
        return self._client.cluster_id

    put = _convert_method(SynchronousClient.put)
    delete = _convert_method(SynchronousClient.delete)
    add = _convert_method(SynchronousClient.add)
    get = _convert_method(SynchronousClient.get)
    get_counter = _convert_method(SynchronousClient.get_counter)
    multi_get = _convert_method(SynchronousClient.multi_get)
    count_rows = _convert_method(SynchronousClient.count_rows)
    get_usage = _convert_method(SynchronousClient.get_usage)
    scan_page = _convert_method(SynchronousClient.scan_page)
    list_partitions = _convert_method(SynchronousClient.list_partitions)
    get_purge = _convert_method(SynchronousClient.get_purge)
    get_named_purge = _convert_method(SynchronousClient.get_named_purge)
    create_seal = _convert_method(SynchronousClient.create_seal)
    remove_seal = _convert_method(SynchronousClient.remove_seal)
    remove_all_seals = _convert_method(SynchronousClient.remove_all_seals)
    list_seals = _convert_method(SynchronousClient.list_seals)
    list_named_seals = _convert_method(SynchronousClient.list_named_seals)
    create_hold = _convert_method(SynchronousClient.create_hold)
    list_holds = _convert_method(SynchronousClient.list_holds)
    release_hold = _convert_method(SynchronousClient.release_hold)
    set_retention = _convert_method(SynchronousClient.set_retention)
    remove_retention = _convert_method(SynchronousClient.remove_retention)
    list_retention = _convert_method(SynchronousClient.list_retention)

    # The next three are not `async def`: cutoff_timeout counts from the call, however late its coroutine runs.

    def write(self, batch: Batch) -> Coroutine[Any, Any, WriteResult]:
        """See tidemark.Client.write. Later changes of batch have no effect on the call."""
        start_time = time.monotonic()
        return self._write_batch(copy.deepcopy(check_type("batch", batch, Batch)), start_time)

    def delete_range(
        self, *spans: Span, cutoff: int | datetime | EllipsisType = ..., name: str | EllipsisType = ..., seal: bool = False
    ) -> Coroutine[Any, Any, WriteResult]:
        """See tidemark.Client.delete_range."""
        start_time = time.monotonic()
        return self._write_batch(create_purge_batch(spans, cutoff, name, seal), start_time)

    def get_timestamp(self, *spans: Span) -> Coroutine[Any, Any, int]:
        """See tidemark.Client.get_timestamp."""
        return self._run_call(functools.partial(self._client._fetch_cutoff, spans, time.monotonic()), self._cutoff_executor)

    async def _write_batch(self, batch: Batch, start_time: float) -> WriteResult:
        executor = self._cutoff_executor if batch._request.range_deletes else self._executor
        return await self._run_call(lambda: self._client._write_batch(batch, start_time), executor)

    async def scan(
        self,
        span: Span,
        *,
        limit: int | None = None,
        reverse: bool = False,
        keys_only: bool = False,
        read_timestamp: int | datetime | None = None,
        strict: bool = False,
    ) -> AsyncGenerator[Row, None]:
        """Iterate over span, or its first limit rows, at one timestamp."""
        pages = self._client._read_pages(span, limit, reverse, keys_only, read_timestamp, strict)
        while (rows := await self._run_call(lambda: next(pages, None))) is not None:
            for row in rows:
                yield row

    async def watch(
        self,
        span: Span,
        *,
        from_timestamp: int | datetime | None = None,
        until_timestamp: int | datetime | None = None,
        cluster_id: int | None = None,
    ) -> AsyncGenerator[Event, None]:
        """See tidemark.Client.watch. Each open feed has a thread of its own."""
        responses = self._client._open_feed(span, from_timestamp, until_timestamp, cluster_id)
        executor = ThreadPoolExecutor(1, "tidemark-feed")
        try:
            while (events := await asyncio.wrap_future(executor.submit(lambda: next(responses, None)))) is not None:
                for event in events:
                    yield event
        finally:
            executor.submit(responses.close)
            executor.shutdown(wait=False)

    async def list_purges(
        self, span: Span | None = None, *, committed_after: int | datetime | None = None
    ) -> AsyncGenerator[purges_pb2.Purge, None]:
        """See tidemark.Client.list_purges."""
        purges = self._client.list_purges(span, committed_after=committed_after)
        while page := await self._run_call(lambda: list(islice(purges, _RECEIPTS_PER_CALL))):
            for purge in page:
                yield purge

    async def wait_for_erasure(self, purge_id: str, *, timeout: float = math.inf) -> purges_pb2.Purge:
        """See tidemark.Client.wait_for_erasure. It occupies no thread between its polls."""
        poll_receipt = self._client._create_erasure_poll(purge_id, timeout)
        while not isinstance(result := await self._run_call(poll_receipt), purges_pb2.Purge):
            await asyncio.sleep(result)
        return result

    async def _run_call(self, call: Callable[[], _Result], executor: ThreadPoolExecutor | None = None) -> _Result:
        self._client._connection.check_open()
        timeout = self._client._timeout
        deadline = time.monotonic() + timeout

        def run_unless_expired() -> _Result:
            if time.monotonic() > deadline:
                raise OverloadedError(f"the call was not sent, because {_MAX_THREAD_COUNT} others were in progress for {timeout} s")
            return call()

        return await asyncio.wrap_future((executor or self._executor).submit(run_unless_expired))


def _convert_constructor(create_client: Callable[_Parameters, SynchronousClient]) -> Callable[_Parameters, Coroutine[Any, Any, Client]]:
    async def connect(*arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> Client:
        """Connect with the arguments of tidemark.Client."""
        return Client(await asyncio.to_thread(create_client, *arguments, **keywords))

    return connect


connect = _convert_constructor(SynchronousClient)
