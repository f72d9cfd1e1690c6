"""Client for Tidemark, a replicated storage engine with atomic range deletes."""

from tidemark import tuples
from tidemark._batch import Batch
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
from tidemark._seals import Seal
from tidemark._types import Key, MultiGetResult, Page, Row, Span, Usage, WriteResult
from tidemark.proto.purges_pb2 import PURGE_STATE_COMMITTED, PURGE_STATE_ERASED, PURGE_STATE_GIVEN_UP, PURGE_STATE_UNDONE, Purge

__all__ = [
    "PURGE_STATE_COMMITTED",
    "PURGE_STATE_ERASED",
    "PURGE_STATE_GIVEN_UP",
    "PURGE_STATE_UNDONE",
    "Batch",
    "BelowGCThresholdError",
    "Client",
    "ClosedError",
    "ClusterReplacedError",
    "CutoffTimeoutError",
    "DeleteEvent",
    "DeleteRangeEvent",
    "DiskFullError",
    "Event",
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
    "Row",
    "Seal",
    "SealedError",
    "Span",
    "TidemarkError",
    "TwoSuccessorsError",
    "UnavailableError",
    "Usage",
    "WriteResult",
    "load_credentials",
    "tuples",
]
