"""Client for Tidemark, a replicated storage engine with atomic range deletes."""

from tidemark import aio, tuples
from tidemark._batch import TIMESTAMP_PLACEHOLDER, Batch
from tidemark._client import Client
from tidemark._endpoint import load_credentials
from tidemark._errors import (
    BelowGCThresholdError,
    ClosedError,
    ClusterReplacedError,
    CutoffTimeoutError,
    DiskFullError,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    PreconditionFailedError,
    SealedError,
    TidemarkError,
    TwoSuccessorsError,
    UnavailableError,
)
from tidemark._feed import DeleteEvent, DeleteRangeEvent, Event, PutEvent, ResolvedEvent
from tidemark._retention import KEEP_FOREVER, RetentionPolicy
from tidemark._seals import Seal
from tidemark._types import Counter, Key, MultiGetResult, Page, Row, Span, Usage, WriteResult
from tidemark.proto.purges_pb2 import PURGE_STATE_COMMITTED, PURGE_STATE_ERASED, PURGE_STATE_GIVEN_UP, PURGE_STATE_UNDONE, Hold, Purge

__all__ = [
    "KEEP_FOREVER",
    "PURGE_STATE_COMMITTED",
    "PURGE_STATE_ERASED",
    "PURGE_STATE_GIVEN_UP",
    "PURGE_STATE_UNDONE",
    "TIMESTAMP_PLACEHOLDER",
    "Batch",
    "BelowGCThresholdError",
    "Client",
    "ClosedError",
    "ClusterReplacedError",
    "Counter",
    "CutoffTimeoutError",
    "DeleteEvent",
    "DeleteRangeEvent",
    "DiskFullError",
    "Event",
    "Hold",
    "InvalidArgumentError",
    "Key",
    "MultiGetResult",
    "NotFoundError",
    "OutcomeUnknownError",
    "OverloadedError",
    "Page",
    "PermissionDeniedError",
    "PreconditionFailedError",
    "Purge",
    "PutEvent",
    "ResolvedEvent",
    "RetentionPolicy",
    "Row",
    "Seal",
    "SealedError",
    "Span",
    "TidemarkError",
    "TwoSuccessorsError",
    "UnavailableError",
    "Usage",
    "WriteResult",
    "aio",
    "load_credentials",
    "tuples",
]
