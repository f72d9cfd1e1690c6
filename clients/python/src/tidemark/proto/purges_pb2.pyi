from tidemark.proto import kv_pb2 as _kv_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class PurgeState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    PURGE_STATE_UNSPECIFIED: _ClassVar[PurgeState]
    PURGE_STATE_COMMITTED: _ClassVar[PurgeState]
    PURGE_STATE_ERASED: _ClassVar[PurgeState]
    PURGE_STATE_GIVEN_UP: _ClassVar[PurgeState]
    PURGE_STATE_UNDONE: _ClassVar[PurgeState]

class LedgerState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    LEDGER_STATE_UNSPECIFIED: _ClassVar[LedgerState]
    LEDGER_STATE_PENDING: _ClassVar[LedgerState]
    LEDGER_STATE_RECORDED: _ClassVar[LedgerState]
    LEDGER_STATE_FENCED: _ClassVar[LedgerState]

class ErasureDelayReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ERASURE_DELAY_REASON_UNSPECIFIED: _ClassVar[ErasureDelayReason]
    ERASURE_DELAY_REASON_HISTORY: _ClassVar[ErasureDelayReason]
    ERASURE_DELAY_REASON_GC_HOLD: _ClassVar[ErasureDelayReason]
    ERASURE_DELAY_REASON_UNREACHABLE_NODE: _ClassVar[ErasureDelayReason]
    ERASURE_DELAY_REASON_COMPACTION: _ClassVar[ErasureDelayReason]
    ERASURE_DELAY_REASON_CONFIRMATION: _ClassVar[ErasureDelayReason]
    ERASURE_DELAY_REASON_RESTORED_DISK: _ClassVar[ErasureDelayReason]
    ERASURE_DELAY_REASON_RECOVERY: _ClassVar[ErasureDelayReason]
    ERASURE_DELAY_REASON_UNFINISHED_RECOVERY: _ClassVar[ErasureDelayReason]
PURGE_STATE_UNSPECIFIED: PurgeState
PURGE_STATE_COMMITTED: PurgeState
PURGE_STATE_ERASED: PurgeState
PURGE_STATE_GIVEN_UP: PurgeState
PURGE_STATE_UNDONE: PurgeState
LEDGER_STATE_UNSPECIFIED: LedgerState
LEDGER_STATE_PENDING: LedgerState
LEDGER_STATE_RECORDED: LedgerState
LEDGER_STATE_FENCED: LedgerState
ERASURE_DELAY_REASON_UNSPECIFIED: ErasureDelayReason
ERASURE_DELAY_REASON_HISTORY: ErasureDelayReason
ERASURE_DELAY_REASON_GC_HOLD: ErasureDelayReason
ERASURE_DELAY_REASON_UNREACHABLE_NODE: ErasureDelayReason
ERASURE_DELAY_REASON_COMPACTION: ErasureDelayReason
ERASURE_DELAY_REASON_CONFIRMATION: ErasureDelayReason
ERASURE_DELAY_REASON_RESTORED_DISK: ErasureDelayReason
ERASURE_DELAY_REASON_RECOVERY: ErasureDelayReason
ERASURE_DELAY_REASON_UNFINISHED_RECOVERY: ErasureDelayReason

class Purge(_message.Message):
    __slots__ = ("id", "name", "principal", "spans", "keys", "cutoff", "commit_timestamp", "state", "erasure_deadline", "erased_timestamp", "delays", "recovery_ids", "backups", "ledger_state", "policy_id", "has_hidden_keys")
    ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    SPANS_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    CUTOFF_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    ERASURE_DEADLINE_FIELD_NUMBER: _ClassVar[int]
    ERASED_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    DELAYS_FIELD_NUMBER: _ClassVar[int]
    RECOVERY_IDS_FIELD_NUMBER: _ClassVar[int]
    BACKUPS_FIELD_NUMBER: _ClassVar[int]
    LEDGER_STATE_FIELD_NUMBER: _ClassVar[int]
    POLICY_ID_FIELD_NUMBER: _ClassVar[int]
    HAS_HIDDEN_KEYS_FIELD_NUMBER: _ClassVar[int]
    id: str
    name: str
    principal: str
    spans: _containers.RepeatedCompositeFieldContainer[_kv_pb2.Span]
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    cutoff: int
    commit_timestamp: int
    state: PurgeState
    erasure_deadline: int
    erased_timestamp: int
    delays: _containers.RepeatedCompositeFieldContainer[ErasureDelay]
    recovery_ids: _containers.RepeatedScalarFieldContainer[int]
    backups: _containers.RepeatedCompositeFieldContainer[PurgeBackup]
    ledger_state: LedgerState
    policy_id: str
    has_hidden_keys: bool
    def __init__(self, id: _Optional[str] = ..., name: _Optional[str] = ..., principal: _Optional[str] = ..., spans: _Optional[_Iterable[_Union[_kv_pb2.Span, _Mapping]]] = ..., keys: _Optional[_Iterable[bytes]] = ..., cutoff: _Optional[int] = ..., commit_timestamp: _Optional[int] = ..., state: _Optional[_Union[PurgeState, str]] = ..., erasure_deadline: _Optional[int] = ..., erased_timestamp: _Optional[int] = ..., delays: _Optional[_Iterable[_Union[ErasureDelay, _Mapping]]] = ..., recovery_ids: _Optional[_Iterable[int]] = ..., backups: _Optional[_Iterable[_Union[PurgeBackup, _Mapping]]] = ..., ledger_state: _Optional[_Union[LedgerState, str]] = ..., policy_id: _Optional[str] = ..., has_hidden_keys: bool = ...) -> None: ...

class PurgeBackup(_message.Message):
    __slots__ = ("url", "expiration_timestamp", "is_detached", "lacks_purge")
    URL_FIELD_NUMBER: _ClassVar[int]
    EXPIRATION_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    IS_DETACHED_FIELD_NUMBER: _ClassVar[int]
    LACKS_PURGE_FIELD_NUMBER: _ClassVar[int]
    url: str
    expiration_timestamp: int
    is_detached: bool
    lacks_purge: bool
    def __init__(self, url: _Optional[str] = ..., expiration_timestamp: _Optional[int] = ..., is_detached: bool = ..., lacks_purge: bool = ...) -> None: ...

class ErasureDelay(_message.Message):
    __slots__ = ("reason", "message", "node_ids", "hold_name")
    REASON_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NODE_IDS_FIELD_NUMBER: _ClassVar[int]
    HOLD_NAME_FIELD_NUMBER: _ClassVar[int]
    reason: ErasureDelayReason
    message: str
    node_ids: _containers.RepeatedScalarFieldContainer[int]
    hold_name: str
    def __init__(self, reason: _Optional[_Union[ErasureDelayReason, str]] = ..., message: _Optional[str] = ..., node_ids: _Optional[_Iterable[int]] = ..., hold_name: _Optional[str] = ...) -> None: ...

class GetPurgeRequest(_message.Message):
    __slots__ = ("id", "name", "reads_ledger_state")
    ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    READS_LEDGER_STATE_FIELD_NUMBER: _ClassVar[int]
    id: str
    name: str
    reads_ledger_state: bool
    def __init__(self, id: _Optional[str] = ..., name: _Optional[str] = ..., reads_ledger_state: bool = ...) -> None: ...

class ListPurgesRequest(_message.Message):
    __slots__ = ("span", "committed_after", "limit", "page_token", "wait_for_receipts", "reads_ledger_state")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    WAIT_FOR_RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    READS_LEDGER_STATE_FIELD_NUMBER: _ClassVar[int]
    span: _kv_pb2.Span
    committed_after: int
    limit: int
    page_token: str
    wait_for_receipts: bool
    reads_ledger_state: bool
    def __init__(self, span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., committed_after: _Optional[int] = ..., limit: _Optional[int] = ..., page_token: _Optional[str] = ..., wait_for_receipts: bool = ..., reads_ledger_state: bool = ...) -> None: ...

class ListPurgesResponse(_message.Message):
    __slots__ = ("purges", "next_page_token", "expired_through")
    PURGES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    EXPIRED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    purges: _containers.RepeatedCompositeFieldContainer[Purge]
    next_page_token: str
    expired_through: int
    def __init__(self, purges: _Optional[_Iterable[_Union[Purge, _Mapping]]] = ..., next_page_token: _Optional[str] = ..., expired_through: _Optional[int] = ...) -> None: ...

class CheckPurgeRequest(_message.Message):
    __slots__ = ("spans", "cutoff", "purge", "mutations", "precondition")
    SPANS_FIELD_NUMBER: _ClassVar[int]
    CUTOFF_FIELD_NUMBER: _ClassVar[int]
    PURGE_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    PRECONDITION_FIELD_NUMBER: _ClassVar[int]
    spans: _containers.RepeatedCompositeFieldContainer[_kv_pb2.Span]
    cutoff: int
    purge: _kv_pb2.PurgeOptions
    mutations: _containers.RepeatedCompositeFieldContainer[_kv_pb2.Mutation]
    precondition: _kv_pb2.Precondition
    def __init__(self, spans: _Optional[_Iterable[_Union[_kv_pb2.Span, _Mapping]]] = ..., cutoff: _Optional[int] = ..., purge: _Optional[_Union[_kv_pb2.PurgeOptions, _Mapping]] = ..., mutations: _Optional[_Iterable[_Union[_kv_pb2.Mutation, _Mapping]]] = ..., precondition: _Optional[_Union[_kv_pb2.Precondition, _Mapping]] = ...) -> None: ...

class CheckPurgeResponse(_message.Message):
    __slots__ = ("cutoff", "earlier_purge_id", "is_interrupted")
    CUTOFF_FIELD_NUMBER: _ClassVar[int]
    EARLIER_PURGE_ID_FIELD_NUMBER: _ClassVar[int]
    IS_INTERRUPTED_FIELD_NUMBER: _ClassVar[int]
    cutoff: int
    earlier_purge_id: str
    is_interrupted: bool
    def __init__(self, cutoff: _Optional[int] = ..., earlier_purge_id: _Optional[str] = ..., is_interrupted: bool = ...) -> None: ...

class Hold(_message.Message):
    __slots__ = ("name", "span", "timestamp", "expiration_timestamp", "principal", "is_pending", "undo_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    EXPIRATION_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    IS_PENDING_FIELD_NUMBER: _ClassVar[int]
    UNDO_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    span: _kv_pb2.Span
    timestamp: int
    expiration_timestamp: int
    principal: str
    is_pending: bool
    undo_id: str
    def __init__(self, name: _Optional[str] = ..., span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., timestamp: _Optional[int] = ..., expiration_timestamp: _Optional[int] = ..., principal: _Optional[str] = ..., is_pending: bool = ..., undo_id: _Optional[str] = ...) -> None: ...

class CreateHoldRequest(_message.Message):
    __slots__ = ("name", "span", "timestamp", "duration_seconds", "fence", "is_renewal")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    DURATION_SECONDS_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    IS_RENEWAL_FIELD_NUMBER: _ClassVar[int]
    name: str
    span: _kv_pb2.Span
    timestamp: int
    duration_seconds: int
    fence: _kv_pb2.Fence
    is_renewal: bool
    def __init__(self, name: _Optional[str] = ..., span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., timestamp: _Optional[int] = ..., duration_seconds: _Optional[int] = ..., fence: _Optional[_Union[_kv_pb2.Fence, _Mapping]] = ..., is_renewal: bool = ...) -> None: ...

class ListHoldsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListHoldsResponse(_message.Message):
    __slots__ = ("holds",)
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    holds: _containers.RepeatedCompositeFieldContainer[Hold]
    def __init__(self, holds: _Optional[_Iterable[_Union[Hold, _Mapping]]] = ...) -> None: ...

class ReleaseHoldRequest(_message.Message):
    __slots__ = ("name", "fence")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    name: str
    fence: _kv_pb2.Fence
    def __init__(self, name: _Optional[str] = ..., fence: _Optional[_Union[_kv_pb2.Fence, _Mapping]] = ...) -> None: ...

class ScanVersionsRequest(_message.Message):
    __slots__ = ("span", "start_timestamp", "read_timestamp", "older_than")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    START_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    OLDER_THAN_FIELD_NUMBER: _ClassVar[int]
    span: _kv_pb2.Span
    start_timestamp: int
    read_timestamp: int
    older_than: int
    def __init__(self, span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., start_timestamp: _Optional[int] = ..., read_timestamp: _Optional[int] = ..., older_than: _Optional[int] = ...) -> None: ...

class Version(_message.Message):
    __slots__ = ("key", "value", "timestamp", "deleted_timestamp", "overwritten_timestamp", "loaded_timestamp")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    DELETED_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    OVERWRITTEN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    LOADED_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    timestamp: int
    deleted_timestamp: int
    overwritten_timestamp: int
    loaded_timestamp: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., timestamp: _Optional[int] = ..., deleted_timestamp: _Optional[int] = ..., overwritten_timestamp: _Optional[int] = ..., loaded_timestamp: _Optional[int] = ...) -> None: ...

class ScanVersionsResponse(_message.Message):
    __slots__ = ("versions", "next_request")
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    NEXT_REQUEST_FIELD_NUMBER: _ClassVar[int]
    versions: _containers.RepeatedCompositeFieldContainer[Version]
    next_request: ScanVersionsRequest
    def __init__(self, versions: _Optional[_Iterable[_Union[Version, _Mapping]]] = ..., next_request: _Optional[_Union[ScanVersionsRequest, _Mapping]] = ...) -> None: ...

class GetFenceRequest(_message.Message):
    __slots__ = ("seal_spans",)
    SEAL_SPANS_FIELD_NUMBER: _ClassVar[int]
    seal_spans: _containers.RepeatedCompositeFieldContainer[_kv_pb2.Span]
    def __init__(self, seal_spans: _Optional[_Iterable[_Union[_kv_pb2.Span, _Mapping]]] = ...) -> None: ...

class SealRequest(_message.Message):
    __slots__ = ("span", "id", "fence", "name", "removes_all")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    REMOVES_ALL_FIELD_NUMBER: _ClassVar[int]
    span: _kv_pb2.Span
    id: _kv_pb2.RequestId
    fence: _kv_pb2.Fence
    name: str
    removes_all: bool
    def __init__(self, span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., id: _Optional[_Union[_kv_pb2.RequestId, _Mapping]] = ..., fence: _Optional[_Union[_kv_pb2.Fence, _Mapping]] = ..., name: _Optional[str] = ..., removes_all: bool = ...) -> None: ...

class SealResponse(_message.Message):
    __slots__ = ("timestamp", "name")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    name: str
    def __init__(self, timestamp: _Optional[int] = ..., name: _Optional[str] = ...) -> None: ...

class NamedSeal(_message.Message):
    __slots__ = ("name", "span")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    name: str
    span: _kv_pb2.Span
    def __init__(self, name: _Optional[str] = ..., span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ...) -> None: ...

class ListSealsRequest(_message.Message):
    __slots__ = ("span",)
    SPAN_FIELD_NUMBER: _ClassVar[int]
    span: _kv_pb2.Span
    def __init__(self, span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ...) -> None: ...

class ListSealsResponse(_message.Message):
    __slots__ = ("seals", "remaining_span", "named_seals")
    SEALS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_SPAN_FIELD_NUMBER: _ClassVar[int]
    NAMED_SEALS_FIELD_NUMBER: _ClassVar[int]
    seals: _containers.RepeatedCompositeFieldContainer[_kv_pb2.Span]
    remaining_span: _kv_pb2.Span
    named_seals: _containers.RepeatedCompositeFieldContainer[NamedSeal]
    def __init__(self, seals: _Optional[_Iterable[_Union[_kv_pb2.Span, _Mapping]]] = ..., remaining_span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., named_seals: _Optional[_Iterable[_Union[NamedSeal, _Mapping]]] = ...) -> None: ...

class GCHold(_message.Message):
    __slots__ = ("id", "timestamp", "expiration_timestamp", "principal")
    ID_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    EXPIRATION_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    id: str
    timestamp: int
    expiration_timestamp: int
    principal: str
    def __init__(self, id: _Optional[str] = ..., timestamp: _Optional[int] = ..., expiration_timestamp: _Optional[int] = ..., principal: _Optional[str] = ...) -> None: ...

class PurgeSettings(_message.Message):
    __slots__ = ("max_bytes", "max_shard_count", "receipt_retention_seconds", "holds", "history_seconds", "erasure_deadline_seconds")
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_RETENTION_SECONDS_FIELD_NUMBER: _ClassVar[int]
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_SECONDS_FIELD_NUMBER: _ClassVar[int]
    ERASURE_DEADLINE_SECONDS_FIELD_NUMBER: _ClassVar[int]
    max_bytes: int
    max_shard_count: int
    receipt_retention_seconds: int
    holds: _containers.RepeatedCompositeFieldContainer[GCHold]
    history_seconds: float
    erasure_deadline_seconds: float
    def __init__(self, max_bytes: _Optional[int] = ..., max_shard_count: _Optional[int] = ..., receipt_retention_seconds: _Optional[int] = ..., holds: _Optional[_Iterable[_Union[GCHold, _Mapping]]] = ..., history_seconds: _Optional[float] = ..., erasure_deadline_seconds: _Optional[float] = ...) -> None: ...

class GetPurgeSettingsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ChangePurgeSettingsRequest(_message.Message):
    __slots__ = ("max_bytes", "max_shard_count", "receipt_retention_seconds", "hold_id", "hold_timestamp", "hold_seconds", "fence")
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_RETENTION_SECONDS_FIELD_NUMBER: _ClassVar[int]
    HOLD_ID_FIELD_NUMBER: _ClassVar[int]
    HOLD_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    HOLD_SECONDS_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    max_bytes: int
    max_shard_count: int
    receipt_retention_seconds: int
    hold_id: str
    hold_timestamp: int
    hold_seconds: int
    fence: _kv_pb2.Fence
    def __init__(self, max_bytes: _Optional[int] = ..., max_shard_count: _Optional[int] = ..., receipt_retention_seconds: _Optional[int] = ..., hold_id: _Optional[str] = ..., hold_timestamp: _Optional[int] = ..., hold_seconds: _Optional[int] = ..., fence: _Optional[_Union[_kv_pb2.Fence, _Mapping]] = ...) -> None: ...
