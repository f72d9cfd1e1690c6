"""Fenced changes of seals, holds and retention policies."""

import secrets
import time
from collections.abc import Iterable

from tidemark._connection import Connection, Response
from tidemark._errors import (
    ClusterReplacedError,
    NotFoundError,
    OutcomeUnknownError,
    TidemarkError,
    UnavailableError,
    UnfinishedChangeError,
)
from tidemark._retry import AttemptError, HoldChange, Retry, SpanChange
from tidemark.proto import kv_pb2, purges_pb2


def fetch_fence(connection: Connection, spans: Iterable[kv_pb2.Span], retry: Retry) -> kv_pb2.Fence:
    """Return the fence that keeps a delayed attempt from undoing a later change of spans or, without spans, of a hold."""
    request = purges_pb2.GetFenceRequest(seal_spans=spans)
    return connection.call_method("Purges/GetFence", request, kv_pb2.Fence, Retry(retry.get_remaining_seconds(), retry.binding))


def apply_change(
    connection: Connection, method: str, request: SpanChange | HoldChange, response_type: type[Response], retry: Retry
) -> Response:
    """Send request with one fence until that is stale."""
    spans = []
    if isinstance(request, SpanChange):
        spans = [request.span]
        request.id.CopyFrom(kv_pb2.RequestId(client_id=secrets.randbits(64) | 1, sequence=1, timestamp=time.time_ns()))
    try:
        while True:
            request.fence.CopyFrom(fetch_fence(connection, spans, retry))
            try:
                return connection.call_method(method, request, response_type, retry)
            except AttemptError as failure:
                if failure.code != kv_pb2.ERROR_CODE_STALE_FENCE:  # A later change has reversed this one.
                    raise OutcomeUnknownError(str(failure)) from None
    except TidemarkError as failure:
        # An attempt that fails and is repeated may have been applied.
        if not retry.has_retryable_failure or isinstance(failure, ClusterReplacedError | NotFoundError):
            raise
        kind = UnfinishedChangeError if isinstance(failure, UnavailableError) else OutcomeUnknownError
        raise kind(f"the change may have been applied: {failure}") from None
