"""Reads, writes and purge receipts."""

import copy
import math
import secrets
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import datetime, timedelta
from itertools import chain
from types import EllipsisType
from typing import Self

import grpc
from google.protobuf.message import Message

from tidemark._batch import Batch, create_purge_batch
from tidemark._binding import Binding
from tidemark._changes import apply_change, fetch_fence
from tidemark._connection import Connection, Response
from tidemark._errors import (
    BelowGCThresholdError,
    ClusterReplacedError,
    CutoffTimeoutError,
    DiskFullError,
    InvalidArgumentError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    PreconditionFailedError,
    SealedError,
    TidemarkError,
    UnavailableError,
)
from tidemark._feed import Event, flatten_events, read_events, start_events
from tidemark._feed_start import FeedStart
from tidemark._retention import RetentionPolicy, create_retention_request, decode_policy, encode_keep
from tidemark._retry import AttemptError, HoldChange, Retry, Sequencer, SpanChange
from tidemark._seals import Seal, join_seals
from tidemark._session import SessionToken
from tidemark._types import (
    Counter,
    Key,
    MultiGetResult,
    Page,
    Row,
    Span,
    Usage,
    WriteResult,
    check_positive_integer,
    check_seconds,
    check_text,
    check_type,
    decode_rows,
    decode_span,
    encode_key,
    encode_span,
    encode_timestamp,
)
from tidemark.proto import feed_pb2, kv_pb2, purges_pb2, retention_pb2

_ERASURE_POLL_SECONDS = 1.0
_EXTENDED_WRITES_VERSION = _RETENTION_VERSION = 3
_MAX_PAGE_BYTES = 1 << 20
_MAX_KEY_BYTES, _MAX_MULTI_GET_KEY_COUNT = 8 << 10, 1000
# The refusals after which a named purge releases its claim. A node cannot tell whether its refusal arrives.
_RELEASING_ERRORS = (InvalidArgumentError, DiskFullError, PreconditionFailedError, SealedError, BelowGCThresholdError)


class Client:
    """A connection to one cluster. It is thread-safe, but no process may fork while it is open and then use a Client.

    A timestamp is an integer of Unix nanoseconds. Arguments also accept a datetime with a time zone.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        credentials: grpc.ChannelCredentials | None = None,
        cluster_id: int | EllipsisType = ...,
        timeout: float = 30,
        cutoff_timeout: float = 0.25,
    ) -> None:
        """Connect to endpoints, the host:port of one or more nodes.

        Only nodes of cluster_id or its successors serve calls; the default is the cluster that answers now.
        timeout limits each call or page, retries included, and cutoff_timeout the wait for a default cutoff. Both are seconds.
        """
        if isinstance(endpoints, str) or not endpoints:
            raise InvalidArgumentError(f"endpoints is {endpoints!r}, expected a non-empty list of host:port")
        self._timeout = check_seconds("timeout", timeout, 600)
        self._cutoff_timeout = min(check_seconds("cutoff_timeout", cutoff_timeout, 60), timeout)
        self._sequencer = Sequencer()
        # A result of start_session has a token and _call_binding.
        self._token: SessionToken | None = None
        # A result of _bind_call has these. _queue_time is when the next request began to wait for a thread.
        self._call_binding: Binding | None = None
        self._queue_time: float | None = None
        # The starts that were unfinished at _queue_time.
        self._feed_starts: Sequence[FeedStart] = ()
        self._connection = Connection(
            [check_text("endpoint", endpoint) for endpoint in endpoints],
            credentials,
            0 if isinstance(cluster_id, EllipsisType) else check_positive_integer("cluster_id", cluster_id, 64),
        )
        try:
            self._connection.find_cluster(Retry(timeout, self._connection.binding))
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """End the calls in progress, and release the connections."""
        self._connection.close()

    @property
    def cluster_id(self) -> int:
        """The cluster to which new calls are bound. It changes when the client follows a successor."""
        return self._connection.binding.cluster_id

    def start_session(self, *tokens: str) -> Self:
        """Return a client for one end user, which shares this one's connections and needs no closing.

        Its reads with uses_session take one round trip to any replica. They return nothing older than what it has received, or what
        the sessions of tokens had, but may lack others' recent writes and purges. Another cluster's token raises PreconditionFailedError.
        """
        session = copy.copy(self)
        session._call_binding = self._connection.binding
        session._token = SessionToken(session._call_binding.cluster_id)
        for token in tokens:
            session._token.merge_token(check_type("token", token, str))
        return session

    def get_session_token(self) -> str:
        """Return what a result of start_session has received, for start_session in any process. It contains keys, unencrypted."""
        return self._require_token().encode_token()

    def _require_token(self) -> SessionToken:
        if self._token is None:
            raise InvalidArgumentError("the client has no session; use the result of start_session")
        return self._token

    def _create_session_field(self, uses_session: bool, start: bytes, end: bytes) -> kv_pb2.SessionRead | None:
        return self._require_token().create_field(start, end) if check_type("uses_session", uses_session, bool) else None

    def _bind_call(self) -> Self:
        """Return a client for one call, which belongs to the current cluster however late it runs."""
        bound = copy.copy(self)
        bound._call_binding = self._get_binding()
        return bound

    def _get_binding(self) -> Binding:
        return self._call_binding or self._connection.binding

    def _create_retry(self, binding: Binding | None = None) -> Retry:
        queue_time, self._queue_time = self._queue_time, None
        timeout = self._timeout - (0 if queue_time is None else time.monotonic() - queue_time)
        return Retry(timeout, binding or self._get_binding(), self._feed_starts, self._token)

    def put(self, key: Key, value: bytes) -> WriteResult:
        """Store value under key."""
        return self.write(Batch().put(key, value))

    def delete(self, key: Key) -> WriteResult:
        """Remove key."""
        return self.write(Batch().delete(key))

    def add(self, key: Key, delta: int) -> WriteResult:
        """Add delta to the counter at key. See Batch.add."""
        return self.write(Batch().add(key, delta))

    def delete_range(
        self, *spans: Span, cutoff: int | datetime | EllipsisType = ..., name: str | EllipsisType = ..., seal: bool = False
    ) -> WriteResult:
        """Atomically remove the versions in spans at or below cutoff. See Batch.set_cutoff, Batch.set_purge_name and Batch.seal_spans.

        Omit cutoff to cover every write acknowledged before the call. None is refused, since it may be a missing setting.
        """
        start_time = time.monotonic()
        return self._write_batch(create_purge_batch(spans, cutoff, name, seal), start_time)

    def write(self, batch: Batch) -> WriteResult:
        """Apply batch atomically and at most once. All attempts have the same cutoff."""
        return self._write_batch(batch, time.monotonic())

    def _write_batch(self, batch: Batch, start_time: float, cutoff: int | TidemarkError | None = None) -> WriteResult:
        """start_time is the time.monotonic at which the caller's call began. cutoff is the outcome of fetching the default one."""
        retry = self._create_retry()
        self._connection.check_open()
        check_type("batch", batch, Batch)._check_size()
        if cutoff is None and batch._needs_default_cutoff():  # The copy of a large batch would use up cutoff_timeout.
            try:
                cutoff = self._connection.fetch_cutoff(batch._request.range_deletes, start_time, self._cutoff_timeout, retry.binding)
            except TidemarkError as failure:
                cutoff = failure
        request = copy.deepcopy(batch._request)
        claimed_cutoff: int | None = None
        try:
            if cutoff is not None:
                _set_default_cutoff(request, cutoff)
            if batch._has_computation or request.preconditions:
                self._connection.check_cluster_version("commit timestamps, adds and several preconditions", _EXTENDED_WRITES_VERSION, retry)
            if request.purge.name:
                request.purge.run_id, request.purge.claims_only = secrets.randbits(64) | 1, not request.purge.seal
            while True:
                if request.purge.seal:
                    request.purge.fence.CopyFrom(fetch_fence(self._connection, request.range_deletes, retry))
                # AttemptError means that no attempt with this ID will apply.
                with self._sequencer.assign_id(request), suppress(AttemptError):
                    result = self._connection.call_method("KeyValue/Write", request, kv_pb2.WriteResponse, retry)
                    if request.purge.claims_only and not result.commit_timestamp:  # A rerun now has this cutoff.
                        request.purge.claims_only = retry.may_have_applied = False
                        request.purge.keeps_claim, claimed_cutoff = True, result.cutoff
                        continue
                    return WriteResult(result.commit_timestamp, result.cutoff or None, result.purge_id or None, result.already_run)
        except TidemarkError as failure:
            error = failure
            may_hold_name = claimed_cutoff is not None or (bool(request.purge.name) and retry.may_have_claimed)
            if retry.may_have_applied and not request.purge.claims_only:
                error = OutcomeUnknownError(f"the write may have been applied: {failure}")
            elif request.purge.claims_only and (retry.may_have_applied or isinstance(failure, OutcomeUnknownError)):
                error = UnavailableError(f"the purge removed nothing, because the claim of its name is not confirmed: {failure}")
            elif may_hold_name and (
                isinstance(failure, (OverloadedError, PermissionDeniedError))
                or (isinstance(failure, _RELEASING_ERRORS) and not request.purge.seal and not self._release_claim(request, retry))
            ):  # A refused call has changed nothing.
                message = "the purge removed nothing, but was interrupted, and its name may keep this run's cutoff"
                error = UnavailableError(f"{message}: {failure}")
            retry.binding.check_current()  # That error has no cutoff, which the caller could pass to the successor.
            error.cutoff = claimed_cutoff or request.cutoff or None
            raise error from None

    def _release_claim(self, request: kv_pb2.WriteRequest, retry: Retry) -> bool:
        """Return whether the name is as before the run, which was refused."""
        request.purge.claims_only = request.purge.releases_claim = True
        with self._sequencer.assign_id(request), suppress(AttemptError, TidemarkError):
            self._connection.call_method("KeyValue/Write", request, kv_pb2.WriteResponse, retry)
            return True
        return False

    def get_timestamp(self, *spans: Span) -> int:
        """Return a cutoff at or above every write acknowledged in spans, or raise CutoffTimeoutError."""
        return self._fetch_cutoff(spans, time.monotonic())

    def _fetch_cutoff(self, spans: Iterable[Span], start_time: float) -> int:
        return self._connection.fetch_cutoff([encode_span(span) for span in spans], start_time, self._cutoff_timeout, self._get_binding())

    def get(self, key: Key, *, read_timestamp: int | datetime | None = None, uses_session: bool = False) -> Row | None:
        """Return the row of key, or None if it is absent. By default the read sees every write acknowledged earlier."""
        encoded_key = encode_key("key", key)
        request = kv_pb2.GetRequest(
            key=encoded_key,
            read_timestamp=_encode_optional_timestamp("read_timestamp", read_timestamp),
            session=self._create_session_field(uses_session, encoded_key, encoded_key + b"\x00"),
        )
        response = self._read_message("KeyValue/Get", request, kv_pb2.GetResponse)
        return Row(response.row.key, response.row.value, response.row.timestamp) if response.HasField("row") else None

    def get_counter(self, key: Key, *, read_timestamp: int | datetime | None = None, uses_session: bool = False) -> Counter:
        """Like get, for a key that adds have written."""
        row = self.get(key, read_timestamp=read_timestamp, uses_session=uses_session)
        return Counter() if row is None else Counter.from_value(row.value)

    def multi_get(
        self, keys: Iterable[Key], *, read_timestamp: int | datetime | None = None, strict: bool = False, unordered: bool = False
    ) -> MultiGetResult:
        """Read 1 to 1,000 keys on any shards, at one timestamp. Their rows may have up to 16 MiB.

        keys cannot be a tuple, because that is one key. strict is as in scan_page, and unordered as in multi_scan.
        """
        if isinstance(keys, tuple | bytes | str) or not isinstance(keys, Iterable):
            raise InvalidArgumentError(f"keys has the type {type(keys).__name__}, expected a list of keys")
        encoded_keys = [encode_key(f"keys[{index}]", key) for index, key in enumerate(keys)]
        if not 0 < len(encoded_keys) <= _MAX_MULTI_GET_KEY_COUNT:
            raise InvalidArgumentError(f"keys has {len(encoded_keys)} elements, expected 1 to {_MAX_MULTI_GET_KEY_COUNT}")
        if (key_bytes := max(map(len, encoded_keys))) > _MAX_KEY_BYTES:
            raise InvalidArgumentError(f"an element of keys has {key_bytes} bytes, above the limit of {_MAX_KEY_BYTES}")
        request = kv_pb2.MultiGetRequest(keys=encoded_keys, read_timestamp=_encode_optional_timestamp("read_timestamp", read_timestamp))
        request.strict, request.unordered = check_type("strict", strict, bool), check_type("unordered", unordered, bool)
        response = self._read_message("KeyValue/MultiGet", request, kv_pb2.MultiGetResponse)
        rows_by_key = {row.key: row for row in decode_rows(response.rows)}
        return MultiGetResult([rows_by_key.get(key) for key in encoded_keys], response.read_timestamp)

    def multi_scan(
        self,
        spans: Iterable[Span],
        *,
        limit: int,
        reverse: bool = False,
        keys_only: bool = False,
        read_timestamp: int | datetime | None = None,
        unordered: bool = False,
    ) -> list[Page]:
        """Return a page of up to limit rows for each of 1 to 1,000 spans, at one timestamp. All pages may have 100,000 rows and 16 MiB.

        With unordered, each span is a separate latest read. That takes the time of one read, but can return only a part of a batch.
        """
        if not isinstance(spans, Iterable):
            raise InvalidArgumentError(f"spans has the type {type(spans).__name__}, expected a list of spans")
        request = kv_pb2.MultiScanRequest(
            spans=[encode_span(span) for span in spans],
            limit=check_positive_integer("limit", limit, 32),
            reverse=check_type("reverse", reverse, bool),
            keys_only=check_type("keys_only", keys_only, bool),
            unordered=check_type("unordered", unordered, bool),
            read_timestamp=_encode_optional_timestamp("read_timestamp", read_timestamp),
        )
        return [
            Page(decode_rows(page.rows), page.read_timestamp, decode_span(page.remaining_span) if page.HasField("remaining_span") else None)
            for page in self._read_message("KeyValue/MultiScan", request, kv_pb2.MultiScanResponse).pages
        ]

    def count_rows(self, span: Span, *, read_timestamp: int | datetime | None = None) -> int:
        """Return the exact number of rows in span at one timestamp. The nodes read every row and send none."""
        request = kv_pb2.ScanRequest(
            span=encode_span(span), count_only=True, read_timestamp=_encode_optional_timestamp("read_timestamp", read_timestamp)
        )
        row_count, binding = 0, self._get_binding()
        while True:
            response = self._read_message("KeyValue/Scan", request, kv_pb2.ScanResponse, binding)
            row_count += response.row_count
            if not response.HasField("remaining_span"):
                return row_count
            request.span.CopyFrom(response.remaining_span)
            request.read_timestamp = response.read_timestamp

    def get_usage(self, span: Span) -> Usage:
        """Estimate the current rows of span from a sample of each shard."""
        response = self._read_message("KeyValue/GetUsage", kv_pb2.GetUsageRequest(span=encode_span(span)), kv_pb2.GetUsageResponse)
        return Usage(response.row_count, response.byte_count)

    def scan_page(
        self,
        span: Span,
        *,
        limit: int = 1000,
        reverse: bool = False,
        keys_only: bool = False,
        read_timestamp: int | datetime | None = None,
        strict: bool = False,
        uses_session: bool = False,
    ) -> Page:
        """Return up to limit rows of span. A page also ends at about 1 MiB. With keys_only, the values are empty.

        With strict, a latest read of several shards returns the rows of one instant, and times out if they keep changing.
        """
        return self._scan_page(
            self._get_binding(),
            span,
            limit=limit,
            reverse=reverse,
            keys_only=keys_only,
            read_timestamp=read_timestamp,
            strict=strict,
            uses_session=uses_session,
        )

    def _scan_page(
        self,
        binding: Binding,
        span: Span,
        *,
        limit: int,
        reverse: bool,
        keys_only: bool,
        read_timestamp: int | datetime | None,
        strict: bool,
        uses_session: bool,
    ) -> Page:
        encoded_span = encode_span(span)
        request = kv_pb2.ScanRequest(
            span=encoded_span,
            session=self._create_session_field(uses_session, encoded_span.start, encoded_span.end),
            limit=check_positive_integer("limit", limit, 32),
            reverse=check_type("reverse", reverse, bool),
            keys_only=check_type("keys_only", keys_only, bool),
            strict=check_type("strict", strict, bool),
            read_timestamp=_encode_optional_timestamp("read_timestamp", read_timestamp),
        )
        rows: list[Row] = []
        byte_count = 0
        while True:  # Behind many deleted rows, a response can be short or empty.
            response = self._read_message("KeyValue/Scan", request, kv_pb2.ScanResponse, binding)
            rows += decode_rows(response.rows)
            if not response.HasField("remaining_span"):
                return Page(rows, response.read_timestamp, None)
            if len(rows) < limit:
                byte_count += response.ByteSize()  # This encodes the response again.
            if len(rows) == limit or byte_count >= _MAX_PAGE_BYTES:
                return Page(rows, response.read_timestamp, decode_span(response.remaining_span))
            request.span.CopyFrom(response.remaining_span)
            request.limit, request.read_timestamp = limit - len(rows), response.read_timestamp
            request.ClearField("session")

    def scan(
        self,
        span: Span,
        *,
        limit: int | None = None,
        reverse: bool = False,
        keys_only: bool = False,
        read_timestamp: int | datetime | None = None,
        strict: bool = False,
        uses_session: bool = False,
    ) -> Iterator[Row]:
        """Iterate over span, or its first limit rows, at one timestamp. The first page is read before this returns."""
        pages = self._read_pages(span, limit, reverse, keys_only, read_timestamp, strict, uses_session)
        return chain(next(pages), chain.from_iterable(pages))

    def _read_pages(
        self,
        span: Span,
        limit: int | None,
        reverse: bool,
        keys_only: bool,
        read_timestamp: int | datetime | None,
        strict: bool,
        uses_session: bool,
    ) -> Iterator[list[Row]]:
        remaining_count = 2**64 if limit is None else check_positive_integer("limit", limit, 64)
        binding = self._get_binding()
        while True:
            page = self._scan_page(
                binding,
                span,
                limit=min(remaining_count, 1000),
                reverse=reverse,
                keys_only=keys_only,
                read_timestamp=read_timestamp,
                strict=strict,
                uses_session=uses_session,
            )
            yield page.rows
            remaining_count -= len(page.rows)
            if page.remaining_span is None or remaining_count == 0:
                return
            span, read_timestamp, uses_session = page.remaining_span, page.read_timestamp, False

    def watch(
        self,
        span: Span,
        *,
        from_timestamp: int | datetime | None = None,
        until_timestamp: int | datetime | None = None,
        cluster_id: int | None = None,
    ) -> Generator[Event, None, None]:
        """Yield the changes of span above from_timestamp, by default now, for which this waits. The first event resolves it.

        The feed outlasts outages, and may then repeat the events above the last resolved timestamp.
        After BelowGCThresholdError or ClusterReplacedError, discard the copy. cluster_id is that of the event which resolved the start.
        """
        events = flatten_events(self._open_feed(span, from_timestamp, until_timestamp, cluster_id))
        return start_events(events) if from_timestamp is None else events

    def _open_feed(
        self, span: Span, from_timestamp: int | datetime | None, until_timestamp: int | datetime | None, cluster_id: int | None
    ) -> Generator[list[Event], None, None]:
        binding = self._get_binding()
        if cluster_id not in (None, binding.cluster_id):
            raise ClusterReplacedError(f"the feed began on cluster {cluster_id}, and this is cluster {binding.cluster_id}")
        request = feed_pb2.WatchRequest(
            span=encode_span(span),
            from_timestamp=_encode_optional_timestamp("from_timestamp", from_timestamp),
            until_timestamp=_encode_optional_timestamp("until_timestamp", until_timestamp),
        )
        return read_events(self._connection, request, self._timeout, binding, self._token)

    def list_partitions(self, span: Span, count: int) -> list[Span]:
        """Divide span into at most count subspans of similar load, for one feed each."""
        request = feed_pb2.ListPartitionsRequest(span=encode_span(span), count=check_positive_integer("count", count, 31))
        return list(map(decode_span, self._read_message("Feed/ListPartitions", request, feed_pb2.ListPartitionsResponse).partitions))

    def get_purge(self, purge_id: str) -> purges_pb2.Purge:
        """Return the receipt of WriteResult.purge_id, or raise NotFoundError."""
        request = purges_pb2.GetPurgeRequest(id=check_text("purge_id", purge_id), reads_ledger_state=True)
        return self._read_message("Purges/GetPurge", request, purges_pb2.Purge)

    def get_named_purge(self, name: str) -> purges_pb2.Purge:
        """Return the receipt of the purge with this name, or raise NotFoundError."""
        request = purges_pb2.GetPurgeRequest(name=check_text("name", name), reads_ledger_state=True)
        return self._read_message("Purges/GetPurge", request, purges_pb2.Purge)

    def list_purges(self, span: Span | None = None, *, committed_after: int | datetime | None = None) -> Iterator[purges_pb2.Purge]:
        """Iterate over the receipts of the purges that overlap span, newest first. Without span it needs the monitor role.

        The list has every acknowledged purge whose receipt has not expired, so it needs the leader of every shard.
        """
        request = purges_pb2.ListPurgesRequest(
            span=None if span is None else encode_span(span),
            committed_after=_encode_optional_timestamp("committed_after", committed_after),
            wait_for_receipts=True,
            reads_ledger_state=True,
        )
        binding = self._get_binding()
        while True:
            response = self._read_message("Purges/ListPurges", request, purges_pb2.ListPurgesResponse, binding)
            yield from response.purges
            if not response.next_page_token:
                return
            request.page_token = response.next_page_token

    def wait_for_erasure(self, purge_id: str, *, timeout: float = math.inf) -> purges_pb2.Purge:
        """Return the receipt once no file of any node holds a covered version. Raise TimeoutError after timeout seconds."""
        poll_receipt = self._create_erasure_poll(purge_id, timeout)
        while not isinstance(result := poll_receipt(), purges_pb2.Purge):
            time.sleep(result)
        return result

    def _create_erasure_poll(self, purge_id: str, timeout: float) -> Callable[[], purges_pb2.Purge | float]:
        """The result returns the receipt if the purge is erased, or else the seconds until the next poll."""
        request = purges_pb2.GetPurgeRequest(id=check_text("purge_id", purge_id), reads_ledger_state=True)
        deadline = time.monotonic() + check_seconds("timeout", timeout, math.inf)
        binding = self._get_binding()

        def poll_receipt() -> purges_pb2.Purge | float:
            if (remaining := deadline - time.monotonic()) <= 0:
                raise TimeoutError(f"purge {purge_id} is not reported erased after {timeout} s")
            with suppress(UnavailableError, OverloadedError):
                purge = self._connection.call_method(
                    "Purges/GetPurge", request, purges_pb2.Purge, Retry(min(self._timeout, remaining), binding, token=self._token)
                )
                if purge.ledger_state == purges_pb2.LEDGER_STATE_FENCED:
                    raise PreconditionFailedError(f"purge {purge_id} may not apply to the backups, which another cluster has taken over")
                if purge.state == purges_pb2.PURGE_STATE_ERASED and purge.ledger_state != purges_pb2.LEDGER_STATE_PENDING:
                    return purge
                if purge.state == purges_pb2.PURGE_STATE_GIVEN_UP:
                    raise PreconditionFailedError(f"a recovery may have given up purge {purge_id}; repeat it")
                if purge.state == purges_pb2.PURGE_STATE_UNDONE:
                    raise PreconditionFailedError(f"purge {purge_id} was undone")
            binding.check_current()
            return max(min(_ERASURE_POLL_SECONDS, deadline - time.monotonic()), 0)

        return poll_receipt

    def create_hold(self, span: Span, *, name: str) -> purges_pb2.Hold:
        """Keep span readable from the result's timestamp on, until release_hold. Deletes still apply; only their erasure waits."""
        request = purges_pb2.CreateHoldRequest(name=check_text("name", name), span=encode_span(span))
        return self._apply_change("Purges/CreateHold", request, purges_pb2.Hold)

    def list_holds(self) -> list[purges_pb2.Hold]:
        """Return the holds whose spans the caller may access, by name."""
        return list(self._read_message("Purges/ListHolds", purges_pb2.ListHoldsRequest(), purges_pb2.ListHoldsResponse).holds)

    def release_hold(self, name: str) -> None:
        """End a hold, so that the rows that it kept are erased. Raise NotFoundError if none has the name."""
        self._apply_change("Purges/ReleaseHold", purges_pb2.ReleaseHoldRequest(name=check_text("name", name)), purges_pb2.Hold)

    def set_retention(
        self,
        span: Span,
        keep: timedelta,
        *,
        allow_large: bool = False,
        refuse_shortening: bool = False,
        if_policy_id: str | EllipsisType = ...,
    ) -> RetentionPolicy:
        """Add or replace the policy of span. keep is a whole number of seconds, or KEEP_FOREVER. Spans must be nested or disjoint.

        refuse_shortening and if_policy_id raise PreconditionFailedError. allow_large permits a shortening above the limits of a purge.
        """
        request = create_retention_request(span, allow_large, refuse_shortening, if_policy_id)
        request.keep_seconds = encode_keep(keep)
        request.keeps_forever = not request.keep_seconds
        return decode_policy(self._apply_change("Retention/SetRetention", request, retention_pb2.ChangeRetentionResponse).policy)

    def remove_retention(
        self, span: Span, *, allow_large: bool = False, refuse_shortening: bool = False, if_policy_id: str | EllipsisType = ...
    ) -> None:
        """Remove the policy of exactly span, if it has one. The enclosing policy, which may be shorter, then governs its keys."""
        request = create_retention_request(span, allow_large, refuse_shortening, if_policy_id)
        self._apply_change("Retention/RemoveRetention", request, retention_pb2.ChangeRetentionResponse)

    def list_retention(self, span: Span) -> list[RetentionPolicy]:
        """Return the policies that overlap span, by start key and the outer one first."""
        request, binding = retention_pb2.ListRetentionRequest(span=encode_span(span)), self._get_binding()
        policies: list[RetentionPolicy] = []
        while True:
            page = self._read_message("Retention/ListRetention", request, retention_pb2.ListRetentionResponse, binding)
            policies += map(decode_policy, page.policies)
            if not page.next_page_token:
                return policies
            request.page_token = page.next_page_token

    def create_seal(self, span: Span, *, name: str | EllipsisType = ...) -> int:
        """Make every batch that puts a key of span raise SealedError, and return a timestamp at or above every put in it.

        Without a name, the seal gets a unique one. After OutcomeUnknownError, the whole span or none of it is sealed.
        """
        request = purges_pb2.SealRequest(span=encode_span(span), name="" if name is ... else check_text("name", name))
        return self._apply_change("Purges/CreateSeal", request, purges_pb2.SealResponse).timestamp

    def remove_seal(self, span: Span, *, name: str) -> None:
        """End the seal with that name within span, on all of its keys or on none. A key that has another seal stays sealed."""
        request = purges_pb2.SealRequest(span=encode_span(span), name=check_text("name", name))
        self._apply_change("Purges/RemoveSeal", request, purges_pb2.SealResponse)

    def remove_all_seals(self, span: Span) -> None:
        """Unseal every key of span, whichever calls sealed it. It applies to the whole span or to none of it."""
        self._apply_change("Purges/RemoveSeal", purges_pb2.SealRequest(span=encode_span(span), removes_all=True), purges_pb2.SealResponse)

    def list_seals(self, span: Span) -> list[Span]:
        """Return the sealed keys of span, as sorted spans that neither overlap nor touch."""
        parts = (purges_pb2.NamedSeal(span=part) for page in self._read_seal_pages(span) for part in page.seals)
        return [seal.span for seal in join_seals(parts)]

    def list_named_seals(self, span: Span) -> list[Seal]:
        """Return the parts of the seals that lie in span, by start key and then by name."""
        return join_seals(part for page in self._read_seal_pages(span) for part in page.named_seals)

    def _read_seal_pages(self, span: Span) -> Iterator[purges_pb2.ListSealsResponse]:
        request = purges_pb2.ListSealsRequest(span=encode_span(span))
        binding = self._get_binding()
        while True:
            page = self._read_message("Purges/ListSeals", request, purges_pb2.ListSealsResponse, binding)
            yield page
            if not page.HasField("remaining_span"):
                return
            request.span.CopyFrom(page.remaining_span)

    def _apply_change(self, method: str, request: SpanChange | HoldChange, response_type: type[Response]) -> Response:
        return apply_change(self._connection, method, request, response_type, self._create_retry())

    def _read_message(self, method: str, request: Message, response_type: type[Response], binding: Binding | None = None) -> Response:
        """binding is that of the earlier requests of the same call."""
        return self._connection.call_method(method, request, response_type, self._create_retry(binding))


def _set_default_cutoff(request: kv_pb2.WriteRequest, cutoff: int | TidemarkError) -> None:
    if request.purge.name:
        request.purge.requires_claim, request.purge.cutoff_argument = True, "default"
    if isinstance(cutoff, int):
        request.cutoff = cutoff
    # A rerun of a named write needs no cutoff, because it has that of the first run.
    elif not (request.purge.name and isinstance(cutoff, CutoffTimeoutError)):
        raise cutoff


def _encode_optional_timestamp(parameter: str, value: int | datetime | None) -> int:
    return 0 if value is None else encode_timestamp(parameter, value)
