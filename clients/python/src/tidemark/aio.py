"""The client for asyncio. Threads run the calls of a tidemark.Client, so both have the same retries and guarantees."""

import asyncio
import copy
import functools
import math
import time
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from itertools import islice
from types import EllipsisType
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from tidemark._batch import Batch, create_purge_batch
from tidemark._binding import Binding
from tidemark._client import Client as SynchronousClient
from tidemark._cutoff_batcher import CutoffBatcher
from tidemark._errors import CutoffTimeoutError, OverloadedError, TidemarkError, UnavailableError
from tidemark._feed import Event
from tidemark._feed_start import FeedStart, FeedStartPendingError, check_feed_starts
from tidemark._threaded_feed import ThreadedFeed
from tidemark._types import Key, MultiGetResult, Page, Row, Span, WriteResult, check_type, encode_span
from tidemark.proto import kv_pb2, purges_pb2

__all__ = ["Client", "connect"]

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_MAX_THREAD_COUNT = 64
_RECEIPTS_PER_CALL = 100
# A write that is sent with less time would only have an unknown outcome.
_MIN_ATTEMPT_SECONDS = 0.1


def _convert_method(
    method: Callable[Concatenate[SynchronousClient, _Parameters], _Result],
) -> Callable[Concatenate["Client", _Parameters], Coroutine[Any, Any, _Result]]:
    @functools.wraps(method)
    async def call_method(client: "Client", /, *arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> _Result:
        bound = client._client._bind_call()
        return await client._run_call(lambda: method(bound, *arguments, **keywords), bound)

    return call_method


class Client:
    """The result of connect. It has the methods of tidemark.Client, as coroutines and asynchronous generators.

    A cancelled write or change has an unknown outcome. A generator other than watch sends its first request when it is first iterated.
    """

    def __init__(self, client: SynchronousClient) -> None:
        self._client = check_type("client", client, SynchronousClient)
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "tidemark")
        # A cutoff has a short timeout, so it does not queue behind other calls.
        self._cutoff_executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "tidemark-cutoff")
        self._purge_executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "tidemark-purge")
        self._cutoffs = CutoffBatcher(self._fetch_cutoff, client._cutoff_timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """End the calls in progress, and release the connections and threads."""
        await asyncio.to_thread(self._client.close)
        self._executor.shutdown(wait=False)
        self._cutoff_executor.shutdown(wait=False)
        self._purge_executor.shutdown(wait=False)

    @property
    def cluster_id(self) -> int:
        """See tidemark.Client.cluster_id."""
        return self._client.cluster_id

    def start_session(self, *tokens: str) -> Self:
        """See tidemark.Client.start_session."""
        session = copy.copy(self)
        session._client = self._client.start_session(*tokens)
        return session

    def get_session_token(self) -> str:
        """See tidemark.Client.get_session_token."""
        return self._client.get_session_token()

    put = _convert_method(SynchronousClient.put)
    delete = _convert_method(SynchronousClient.delete)
    add = _convert_method(SynchronousClient.add)
    get = _convert_method(SynchronousClient.get)
    get_counter = _convert_method(SynchronousClient.get_counter)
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

    async def multi_get(
        self, keys: Iterable[Key], *, read_timestamp: int | datetime | None = None, strict: bool = False, unordered: bool = False
    ) -> MultiGetResult:
        """See tidemark.Client.multi_get."""
        bound, repeatable_keys = self._client._bind_call(), list(keys) if isinstance(keys, Iterator) else keys
        return await self._run_call(
            lambda: bound.multi_get(repeatable_keys, read_timestamp=read_timestamp, strict=strict, unordered=unordered), bound
        )

    async def multi_scan(
        self,
        spans: Iterable[Span],
        *,
        limit: int,
        reverse: bool = False,
        keys_only: bool = False,
        read_timestamp: int | datetime | None = None,
        unordered: bool = False,
    ) -> list[Page]:
        """See tidemark.Client.multi_scan."""
        bound, repeatable_spans = self._client._bind_call(), list(spans) if isinstance(spans, Iterator) else spans
        return await self._run_call(
            lambda: bound.multi_scan(
                repeatable_spans, limit=limit, reverse=reverse, keys_only=keys_only, read_timestamp=read_timestamp, unordered=unordered
            ),
            bound,
        )

    # The next three are not `async def`: cutoff_timeout counts from the call, however late its coroutine runs.

    def write(self, batch: Batch) -> Coroutine[Any, Any, WriteResult]:
        """See tidemark.Client.write. Later changes of batch have no effect on the call."""
        start_time = time.monotonic()
        return self._write_batch(self._client._bind_call(), copy.deepcopy(check_type("batch", batch, Batch)), start_time)

    def delete_range(
        self, *spans: Span, cutoff: int | datetime | EllipsisType = ..., name: str | EllipsisType = ..., seal: bool = False
    ) -> Coroutine[Any, Any, WriteResult]:
        """See tidemark.Client.delete_range."""
        start_time = time.monotonic()
        return self._write_batch(self._client._bind_call(), create_purge_batch(spans, cutoff, name, seal), start_time)

    def get_timestamp(self, *spans: Span) -> Coroutine[Any, Any, int]:
        """See tidemark.Client.get_timestamp."""
        start_time, binding = time.monotonic(), self._client._get_binding()
        return self._get_timestamp(spans, start_time, binding, tuple(binding.feed_starts.copy()))

    async def _get_timestamp(self, spans: Sequence[Span], start_time: float, binding: Binding, feed_starts: Sequence[FeedStart]) -> int:
        request, timeout = kv_pb2.GetTimestampRequest(spans=[encode_span(span) for span in spans]), self._client._cutoff_timeout
        try:
            check_feed_starts(feed_starts, request)
        except FeedStartPendingError as pending:
            try:
                await pending.wait_for_starts(start_time + timeout - time.monotonic())
            except UnavailableError as error:
                raise CutoffTimeoutError(f"the timestamp was not fixed within {timeout} s: {error}") from None
        request_cutoff = self._cutoffs.request_cutoff if spans else self._fetch_cutoff
        return await request_cutoff(request.spans, start_time, binding)

    async def _fetch_cutoff(self, spans: Sequence[kv_pb2.Span], start_time: float, binding: Binding) -> int:
        connection, timeout = self._client._connection, self._client._cutoff_timeout
        return await self._run_call(lambda: connection.fetch_cutoff(spans, start_time, timeout, binding), executor=self._cutoff_executor)

    async def _write_batch(self, bound: SynchronousClient, batch: Batch, start_time: float) -> WriteResult:
        batch._check_size()
        queue_time = time.monotonic()
        cutoff: int | TidemarkError | None = None
        if batch._needs_default_cutoff():
            try:
                cutoff = await self._cutoffs.request_cutoff(batch._request.range_deletes, start_time, bound._get_binding())
            except TidemarkError as failure:
                cutoff = failure
        executor = self._purge_executor if batch._request.range_deletes else self._executor
        if isinstance(cutoff, TidemarkError) and not batch._request.purge.name:
            raise cutoff
        return await self._run_call(lambda: bound._write_batch(batch, start_time, cutoff), bound, executor, queue_time)

    async def scan(
        self,
        span: Span,
        *,
        limit: int | None = None,
        reverse: bool = False,
        keys_only: bool = False,
        read_timestamp: int | datetime | None = None,
        strict: bool = False,
        uses_session: bool = False,
    ) -> AsyncGenerator[Row, None]:
        """Iterate over span, or its first limit rows, at one timestamp."""
        bound = self._client._bind_call()

        def read_first_page() -> tuple[list[Row] | None, Iterator[list[Row]]]:
            pages = bound._read_pages(span, limit, reverse, keys_only, read_timestamp, strict, uses_session)
            return next(pages), pages

        rows, pages = await self._run_call(read_first_page, bound)
        while rows is not None:
            for row in rows:
                yield row
            rows = await self._run_call(lambda: next(pages, None), bound, is_repeatable=False)

    def watch(
        self,
        span: Span,
        *,
        from_timestamp: int | datetime | None = None,
        until_timestamp: int | datetime | None = None,
        cluster_id: int | None = None,
    ) -> AsyncGenerator[Event, None]:
        """See tidemark.Client.watch. Each open feed has a thread of its own.

        The default start is requested at the call, and this client's later reads, writes and get_timestamp of span wait for it.
        """
        bound = self._client._bind_call()
        feed = ThreadedFeed(lambda start: bound._open_feed(span, start, until_timestamp, cluster_id), from_timestamp)
        if from_timestamp is None and isinstance(span, Span):
            feed.request_start(FeedStart(encode_span(span)), bound._get_binding())
        return feed.read_events()

    async def list_purges(
        self, span: Span | None = None, *, committed_after: int | datetime | None = None
    ) -> AsyncGenerator[purges_pb2.Purge, None]:
        """See tidemark.Client.list_purges."""
        bound = self._client._bind_call()
        purges = bound.list_purges(span, committed_after=committed_after)
        while page := await self._run_call(lambda: list(islice(purges, _RECEIPTS_PER_CALL)), bound, is_repeatable=False):
            for purge in page:
                yield purge

    async def wait_for_erasure(self, purge_id: str, *, timeout: float = math.inf) -> purges_pb2.Purge:
        """See tidemark.Client.wait_for_erasure. It occupies no thread between its polls."""
        poll_receipt = self._client._create_erasure_poll(purge_id, timeout)
        while not isinstance(result := await self._run_call(poll_receipt), purges_pb2.Purge):
            await asyncio.sleep(result)
        return result

    async def _run_call(
        self,
        call: Callable[[], _Result],
        bound: SynchronousClient | None = None,
        executor: ThreadPoolExecutor | None = None,
        queue_time: float | None = None,
        *,
        is_repeatable: bool = True,
    ) -> _Result:
        """The first request that call makes through bound has its timeout from queue_time, by default now.

        A repeatable call waits for the starts of the feeds of its keys, and then runs a second time.
        """
        timeout, queue_time = self._client._timeout, queue_time or time.monotonic()
        deadline = queue_time + timeout - min(timeout / 10, _MIN_ATTEMPT_SECONDS)

        def run_unless_expired() -> _Result:
            if time.monotonic() > deadline:
                raise OverloadedError(f"the call was not sent, because {_MAX_THREAD_COUNT} others were in progress for {timeout} s")
            return call()

        def submit_call(feed_starts: Sequence[FeedStart]) -> asyncio.Future[_Result]:
            self._client._connection.check_open()
            if bound is not None:
                bound._queue_time, bound._feed_starts = queue_time, feed_starts
            return asyncio.wrap_future((executor or self._executor).submit(run_unless_expired))

        try:
            return await submit_call(tuple(bound._get_binding().feed_starts.copy()) if bound is not None and is_repeatable else ())
        except FeedStartPendingError as error:
            pending = error
        await pending.wait_for_starts(deadline - time.monotonic())
        return await submit_call(())


def _convert_constructor(create_client: Callable[_Parameters, SynchronousClient]) -> Callable[_Parameters, Coroutine[Any, Any, Client]]:
    async def connect(*arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> Client:
        """Connect with the arguments of tidemark.Client."""
        return Client(await asyncio.to_thread(create_client, *arguments, **keywords))

    return connect


connect = _convert_constructor(SynchronousClient)
