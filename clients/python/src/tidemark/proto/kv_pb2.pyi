from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ErrorCode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ERROR_CODE_UNSPECIFIED: _ClassVar[ErrorCode]
    ERROR_CODE_INVALID_ARGUMENT: _ClassVar[ErrorCode]
    ERROR_CODE_NOT_LEADER: _ClassVar[ErrorCode]
    ERROR_CODE_WRONG_SHARD: _ClassVar[ErrorCode]
    ERROR_CODE_UNAVAILABLE: _ClassVar[ErrorCode]
    ERROR_CODE_OVERLOADED: _ClassVar[ErrorCode]
    ERROR_CODE_OUTCOME_UNKNOWN: _ClassVar[ErrorCode]
    ERROR_CODE_PRECONDITION_FAILED: _ClassVar[ErrorCode]
    ERROR_CODE_BELOW_GC_THRESHOLD: _ClassVar[ErrorCode]
    ERROR_CODE_REQUEST_EXPIRED: _ClassVar[ErrorCode]
    ERROR_CODE_ABORTED: _ClassVar[ErrorCode]
    ERROR_CODE_CONFLICT: _ClassVar[ErrorCode]
    ERROR_CODE_DISK_FULL: _ClassVar[ErrorCode]
    ERROR_CODE_PERMISSION_DENIED: _ClassVar[ErrorCode]
    ERROR_CODE_CUTOFF_TIMEOUT: _ClassVar[ErrorCode]
    ERROR_CODE_SEALED: _ClassVar[ErrorCode]
    ERROR_CODE_STALE_FENCE: _ClassVar[ErrorCode]

class ReplicaRole(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    REPLICA_ROLE_VOTER: _ClassVar[ReplicaRole]
    REPLICA_ROLE_LEARNER: _ClassVar[ReplicaRole]
    REPLICA_ROLE_INCOMING: _ClassVar[ReplicaRole]
    REPLICA_ROLE_OUTGOING: _ClassVar[ReplicaRole]
ERROR_CODE_UNSPECIFIED: ErrorCode
ERROR_CODE_INVALID_ARGUMENT: ErrorCode
ERROR_CODE_NOT_LEADER: ErrorCode
ERROR_CODE_WRONG_SHARD: ErrorCode
ERROR_CODE_UNAVAILABLE: ErrorCode
ERROR_CODE_OVERLOADED: ErrorCode
ERROR_CODE_OUTCOME_UNKNOWN: ErrorCode
ERROR_CODE_PRECONDITION_FAILED: ErrorCode
ERROR_CODE_BELOW_GC_THRESHOLD: ErrorCode
ERROR_CODE_REQUEST_EXPIRED: ErrorCode
ERROR_CODE_ABORTED: ErrorCode
ERROR_CODE_CONFLICT: ErrorCode
ERROR_CODE_DISK_FULL: ErrorCode
ERROR_CODE_PERMISSION_DENIED: ErrorCode
ERROR_CODE_CUTOFF_TIMEOUT: ErrorCode
ERROR_CODE_SEALED: ErrorCode
ERROR_CODE_STALE_FENCE: ErrorCode
REPLICA_ROLE_VOTER: ReplicaRole
REPLICA_ROLE_LEARNER: ReplicaRole
REPLICA_ROLE_INCOMING: ReplicaRole
REPLICA_ROLE_OUTGOING: ReplicaRole

class Span(_message.Message):
    __slots__ = ("start", "end", "unbounded_start", "unbounded_end")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    UNBOUNDED_START_FIELD_NUMBER: _ClassVar[int]
    UNBOUNDED_END_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    unbounded_start: bool
    unbounded_end: bool
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., unbounded_start: bool = ..., unbounded_end: bool = ...) -> None: ...

class RequestId(_message.Message):
    __slots__ = ("client_id", "sequence", "timestamp", "unbound_client_id")
    CLIENT_ID_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    UNBOUND_CLIENT_ID_FIELD_NUMBER: _ClassVar[int]
    client_id: int
    sequence: int
    timestamp: int
    unbound_client_id: int
    def __init__(self, client_id: _Optional[int] = ..., sequence: _Optional[int] = ..., timestamp: _Optional[int] = ..., unbound_client_id: _Optional[int] = ...) -> None: ...

class Fence(_message.Message):
    __slots__ = ("token", "request_hash", "roles_sequence")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    REQUEST_HASH_FIELD_NUMBER: _ClassVar[int]
    ROLES_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    token: int
    request_hash: int
    roles_sequence: int
    def __init__(self, token: _Optional[int] = ..., request_hash: _Optional[int] = ..., roles_sequence: _Optional[int] = ...) -> None: ...

class Mutation(_message.Message):
    __slots__ = ("key", "value", "delete", "computation")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    COMPUTATION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    delete: bool
    computation: Computation
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., delete: bool = ..., computation: _Optional[_Union[Computation, _Mapping]] = ...) -> None: ...

class Computation(_message.Message):
    __slots__ = ("key_timestamp_offset", "value_timestamp_offset", "add")
    KEY_TIMESTAMP_OFFSET_FIELD_NUMBER: _ClassVar[int]
    VALUE_TIMESTAMP_OFFSET_FIELD_NUMBER: _ClassVar[int]
    ADD_FIELD_NUMBER: _ClassVar[int]
    key_timestamp_offset: int
    value_timestamp_offset: int
    add: int
    def __init__(self, key_timestamp_offset: _Optional[int] = ..., value_timestamp_offset: _Optional[int] = ..., add: _Optional[int] = ...) -> None: ...

class CommitPlan(_message.Message):
    __slots__ = ("min_timestamp", "is_exact", "is_verified", "key_cutoff", "counter_group")
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    IS_EXACT_FIELD_NUMBER: _ClassVar[int]
    IS_VERIFIED_FIELD_NUMBER: _ClassVar[int]
    KEY_CUTOFF_FIELD_NUMBER: _ClassVar[int]
    COUNTER_GROUP_FIELD_NUMBER: _ClassVar[int]
    min_timestamp: int
    is_exact: bool
    is_verified: bool
    key_cutoff: int
    counter_group: int
    def __init__(self, min_timestamp: _Optional[int] = ..., is_exact: bool = ..., is_verified: bool = ..., key_cutoff: _Optional[int] = ..., counter_group: _Optional[int] = ...) -> None: ...

class Precondition(_message.Message):
    __slots__ = ("key", "if_timestamp", "if_absent", "if_not_purged", "source_timestamp")
    KEY_FIELD_NUMBER: _ClassVar[int]
    IF_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    IF_ABSENT_FIELD_NUMBER: _ClassVar[int]
    IF_NOT_PURGED_FIELD_NUMBER: _ClassVar[int]
    SOURCE_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    if_timestamp: int
    if_absent: bool
    if_not_purged: PurgeMatch
    source_timestamp: int
    def __init__(self, key: _Optional[bytes] = ..., if_timestamp: _Optional[int] = ..., if_absent: bool = ..., if_not_purged: _Optional[_Union[PurgeMatch, _Mapping]] = ..., source_timestamp: _Optional[int] = ...) -> None: ...

class PurgeMatch(_message.Message):
    __slots__ = ("version_timestamp", "committed_after", "includes_point_deletes", "requires_history", "checked_through", "includes_undos")
    VERSION_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_AFTER_FIELD_NUMBER: _ClassVar[int]
    INCLUDES_POINT_DELETES_FIELD_NUMBER: _ClassVar[int]
    REQUIRES_HISTORY_FIELD_NUMBER: _ClassVar[int]
    CHECKED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    INCLUDES_UNDOS_FIELD_NUMBER: _ClassVar[int]
    version_timestamp: int
    committed_after: int
    includes_point_deletes: bool
    requires_history: bool
    checked_through: int
    includes_undos: bool
    def __init__(self, version_timestamp: _Optional[int] = ..., committed_after: _Optional[int] = ..., includes_point_deletes: bool = ..., requires_history: bool = ..., checked_through: _Optional[int] = ..., includes_undos: bool = ...) -> None: ...

class WriteRequest(_message.Message):
    __slots__ = ("id", "lowest_unanswered_sequence", "mutations", "range_deletes", "cutoff", "precondition", "purge", "home_position", "after_timestamp", "seal_change", "preconditions", "plan")
    ID_FIELD_NUMBER: _ClassVar[int]
    LOWEST_UNANSWERED_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    RANGE_DELETES_FIELD_NUMBER: _ClassVar[int]
    CUTOFF_FIELD_NUMBER: _ClassVar[int]
    PRECONDITION_FIELD_NUMBER: _ClassVar[int]
    PURGE_FIELD_NUMBER: _ClassVar[int]
    HOME_POSITION_FIELD_NUMBER: _ClassVar[int]
    AFTER_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    SEAL_CHANGE_FIELD_NUMBER: _ClassVar[int]
    PRECONDITIONS_FIELD_NUMBER: _ClassVar[int]
    PLAN_FIELD_NUMBER: _ClassVar[int]
    id: RequestId
    lowest_unanswered_sequence: int
    mutations: _containers.RepeatedCompositeFieldContainer[Mutation]
    range_deletes: _containers.RepeatedCompositeFieldContainer[Span]
    cutoff: int
    precondition: Precondition
    purge: PurgeOptions
    home_position: int
    after_timestamp: int
    seal_change: SealChange
    preconditions: _containers.RepeatedCompositeFieldContainer[Precondition]
    plan: CommitPlan
    def __init__(self, id: _Optional[_Union[RequestId, _Mapping]] = ..., lowest_unanswered_sequence: _Optional[int] = ..., mutations: _Optional[_Iterable[_Union[Mutation, _Mapping]]] = ..., range_deletes: _Optional[_Iterable[_Union[Span, _Mapping]]] = ..., cutoff: _Optional[int] = ..., precondition: _Optional[_Union[Precondition, _Mapping]] = ..., purge: _Optional[_Union[PurgeOptions, _Mapping]] = ..., home_position: _Optional[int] = ..., after_timestamp: _Optional[int] = ..., seal_change: _Optional[_Union[SealChange, _Mapping]] = ..., preconditions: _Optional[_Iterable[_Union[Precondition, _Mapping]]] = ..., plan: _Optional[_Union[CommitPlan, _Mapping]] = ...) -> None: ...

class SealChange(_message.Message):
    __slots__ = ("span", "is_removal", "fence", "name", "retention")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    IS_REMOVAL_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    RETENTION_FIELD_NUMBER: _ClassVar[int]
    span: Span
    is_removal: bool
    fence: int
    name: str
    retention: RetentionChange
    def __init__(self, span: _Optional[_Union[Span, _Mapping]] = ..., is_removal: bool = ..., fence: _Optional[int] = ..., name: _Optional[str] = ..., retention: _Optional[_Union[RetentionChange, _Mapping]] = ...) -> None: ...

class RetentionChange(_message.Message):
    __slots__ = ("span", "keep_nanoseconds", "is_shortening")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    KEEP_NANOSECONDS_FIELD_NUMBER: _ClassVar[int]
    IS_SHORTENING_FIELD_NUMBER: _ClassVar[int]
    span: Span
    keep_nanoseconds: int
    is_shortening: bool
    def __init__(self, span: _Optional[_Union[Span, _Mapping]] = ..., keep_nanoseconds: _Optional[int] = ..., is_shortening: bool = ...) -> None: ...

class PurgeOptions(_message.Message):
    __slots__ = ("name", "allow_large", "principal", "cutoff_timeout_nanoseconds", "requires_claim", "cutoff_argument", "seal", "fence", "claims_only", "keeps_claim", "releases_claim", "run_id", "is_cutoff_exact", "lists_keys", "seal_name", "policy_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ALLOW_LARGE_FIELD_NUMBER: _ClassVar[int]
    PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    CUTOFF_TIMEOUT_NANOSECONDS_FIELD_NUMBER: _ClassVar[int]
    REQUIRES_CLAIM_FIELD_NUMBER: _ClassVar[int]
    CUTOFF_ARGUMENT_FIELD_NUMBER: _ClassVar[int]
    SEAL_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    CLAIMS_ONLY_FIELD_NUMBER: _ClassVar[int]
    KEEPS_CLAIM_FIELD_NUMBER: _ClassVar[int]
    RELEASES_CLAIM_FIELD_NUMBER: _ClassVar[int]
    RUN_ID_FIELD_NUMBER: _ClassVar[int]
    IS_CUTOFF_EXACT_FIELD_NUMBER: _ClassVar[int]
    LISTS_KEYS_FIELD_NUMBER: _ClassVar[int]
    SEAL_NAME_FIELD_NUMBER: _ClassVar[int]
    POLICY_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    allow_large: bool
    principal: str
    cutoff_timeout_nanoseconds: int
    requires_claim: bool
    cutoff_argument: str
    seal: bool
    fence: Fence
    claims_only: bool
    keeps_claim: bool
    releases_claim: bool
    run_id: int
    is_cutoff_exact: bool
    lists_keys: bool
    seal_name: str
    policy_id: str
    def __init__(self, name: _Optional[str] = ..., allow_large: bool = ..., principal: _Optional[str] = ..., cutoff_timeout_nanoseconds: _Optional[int] = ..., requires_claim: bool = ..., cutoff_argument: _Optional[str] = ..., seal: bool = ..., fence: _Optional[_Union[Fence, _Mapping]] = ..., claims_only: bool = ..., keeps_claim: bool = ..., releases_claim: bool = ..., run_id: _Optional[int] = ..., is_cutoff_exact: bool = ..., lists_keys: bool = ..., seal_name: _Optional[str] = ..., policy_id: _Optional[str] = ...) -> None: ...

class WriteResponse(_message.Message):
    __slots__ = ("commit_timestamp", "cutoff", "purge_id", "already_run")
    COMMIT_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    CUTOFF_FIELD_NUMBER: _ClassVar[int]
    PURGE_ID_FIELD_NUMBER: _ClassVar[int]
    ALREADY_RUN_FIELD_NUMBER: _ClassVar[int]
    commit_timestamp: int
    cutoff: int
    purge_id: str
    already_run: bool
    def __init__(self, commit_timestamp: _Optional[int] = ..., cutoff: _Optional[int] = ..., purge_id: _Optional[str] = ..., already_run: bool = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("key", "value", "timestamp")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    timestamp: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., timestamp: _Optional[int] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ("key", "read_timestamp", "replica_node_id", "session")
    KEY_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    REPLICA_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    read_timestamp: int
    replica_node_id: int
    session: SessionRead
    def __init__(self, key: _Optional[bytes] = ..., read_timestamp: _Optional[int] = ..., replica_node_id: _Optional[int] = ..., session: _Optional[_Union[SessionRead, _Mapping]] = ...) -> None: ...

class SessionRead(_message.Message):
    __slots__ = ("cluster_id", "min_timestamp")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    min_timestamp: int
    def __init__(self, cluster_id: _Optional[int] = ..., min_timestamp: _Optional[int] = ...) -> None: ...

class SessionToken(_message.Message):
    __slots__ = ("cluster_id", "segments")
    class Segment(_message.Message):
        __slots__ = ("start", "min_timestamp")
        START_FIELD_NUMBER: _ClassVar[int]
        MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
        start: bytes
        min_timestamp: int
        def __init__(self, start: _Optional[bytes] = ..., min_timestamp: _Optional[int] = ...) -> None: ...
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    SEGMENTS_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    segments: _containers.RepeatedCompositeFieldContainer[SessionToken.Segment]
    def __init__(self, cluster_id: _Optional[int] = ..., segments: _Optional[_Iterable[_Union[SessionToken.Segment, _Mapping]]] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ("row", "read_timestamp")
    ROW_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    row: Row
    read_timestamp: int
    def __init__(self, row: _Optional[_Union[Row, _Mapping]] = ..., read_timestamp: _Optional[int] = ...) -> None: ...

class MultiGetRequest(_message.Message):
    __slots__ = ("keys", "read_timestamp", "strict", "unordered")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    STRICT_FIELD_NUMBER: _ClassVar[int]
    UNORDERED_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    read_timestamp: int
    strict: bool
    unordered: bool
    def __init__(self, keys: _Optional[_Iterable[bytes]] = ..., read_timestamp: _Optional[int] = ..., strict: bool = ..., unordered: bool = ...) -> None: ...

class MultiGetResponse(_message.Message):
    __slots__ = ("rows", "read_timestamp")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    read_timestamp: int
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., read_timestamp: _Optional[int] = ...) -> None: ...

class MultiScanRequest(_message.Message):
    __slots__ = ("spans", "read_timestamp", "limit", "reverse", "keys_only", "unordered")
    SPANS_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    UNORDERED_FIELD_NUMBER: _ClassVar[int]
    spans: _containers.RepeatedCompositeFieldContainer[Span]
    read_timestamp: int
    limit: int
    reverse: bool
    keys_only: bool
    unordered: bool
    def __init__(self, spans: _Optional[_Iterable[_Union[Span, _Mapping]]] = ..., read_timestamp: _Optional[int] = ..., limit: _Optional[int] = ..., reverse: bool = ..., keys_only: bool = ..., unordered: bool = ...) -> None: ...

class MultiScanResponse(_message.Message):
    __slots__ = ("pages", "read_timestamp")
    PAGES_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    pages: _containers.RepeatedCompositeFieldContainer[ScanResponse]
    read_timestamp: int
    def __init__(self, pages: _Optional[_Iterable[_Union[ScanResponse, _Mapping]]] = ..., read_timestamp: _Optional[int] = ...) -> None: ...

class GetUsageRequest(_message.Message):
    __slots__ = ("span",)
    SPAN_FIELD_NUMBER: _ClassVar[int]
    span: Span
    def __init__(self, span: _Optional[_Union[Span, _Mapping]] = ...) -> None: ...

class GetUsageResponse(_message.Message):
    __slots__ = ("row_count", "byte_count")
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    BYTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    row_count: int
    byte_count: int
    def __init__(self, row_count: _Optional[int] = ..., byte_count: _Optional[int] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("span", "read_timestamp", "replica_node_id", "limit", "reverse", "written_after", "keys_only", "count_only", "strict", "accepts_compression", "session")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    REPLICA_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_AFTER_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    COUNT_ONLY_FIELD_NUMBER: _ClassVar[int]
    STRICT_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_COMPRESSION_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    span: Span
    read_timestamp: int
    replica_node_id: int
    limit: int
    reverse: bool
    written_after: int
    keys_only: bool
    count_only: bool
    strict: bool
    accepts_compression: bool
    session: SessionRead
    def __init__(self, span: _Optional[_Union[Span, _Mapping]] = ..., read_timestamp: _Optional[int] = ..., replica_node_id: _Optional[int] = ..., limit: _Optional[int] = ..., reverse: bool = ..., written_after: _Optional[int] = ..., keys_only: bool = ..., count_only: bool = ..., strict: bool = ..., accepts_compression: bool = ..., session: _Optional[_Union[SessionRead, _Mapping]] = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("rows", "read_timestamp", "remaining_span", "row_count")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    REMAINING_SPAN_FIELD_NUMBER: _ClassVar[int]
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    read_timestamp: int
    remaining_span: Span
    row_count: int
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., read_timestamp: _Optional[int] = ..., remaining_span: _Optional[_Union[Span, _Mapping]] = ..., row_count: _Optional[int] = ...) -> None: ...

class ScanPage(_message.Message):
    __slots__ = ("encoded_rows", "read_timestamp", "remaining_span", "row_count", "compressed_rows")
    ENCODED_ROWS_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    REMAINING_SPAN_FIELD_NUMBER: _ClassVar[int]
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    COMPRESSED_ROWS_FIELD_NUMBER: _ClassVar[int]
    encoded_rows: bytes
    read_timestamp: int
    remaining_span: Span
    row_count: int
    compressed_rows: bytes
    def __init__(self, encoded_rows: _Optional[bytes] = ..., read_timestamp: _Optional[int] = ..., remaining_span: _Optional[_Union[Span, _Mapping]] = ..., row_count: _Optional[int] = ..., compressed_rows: _Optional[bytes] = ...) -> None: ...

class GetTimestampRequest(_message.Message):
    __slots__ = ("spans", "cutoff_timeout_nanoseconds", "clips_to_loadable_keys")
    SPANS_FIELD_NUMBER: _ClassVar[int]
    CUTOFF_TIMEOUT_NANOSECONDS_FIELD_NUMBER: _ClassVar[int]
    CLIPS_TO_LOADABLE_KEYS_FIELD_NUMBER: _ClassVar[int]
    spans: _containers.RepeatedCompositeFieldContainer[Span]
    cutoff_timeout_nanoseconds: int
    clips_to_loadable_keys: bool
    def __init__(self, spans: _Optional[_Iterable[_Union[Span, _Mapping]]] = ..., cutoff_timeout_nanoseconds: _Optional[int] = ..., clips_to_loadable_keys: bool = ...) -> None: ...

class GetTimestampResponse(_message.Message):
    __slots__ = ("timestamp",)
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("tag", "direct", "write", "get", "scan", "get_timestamp", "get_route", "multi_get", "get_usage", "multi_scan", "principal", "timeout_milliseconds")
    TAG_FIELD_NUMBER: _ClassVar[int]
    DIRECT_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    GET_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    GET_ROUTE_FIELD_NUMBER: _ClassVar[int]
    MULTI_GET_FIELD_NUMBER: _ClassVar[int]
    GET_USAGE_FIELD_NUMBER: _ClassVar[int]
    MULTI_SCAN_FIELD_NUMBER: _ClassVar[int]
    PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLISECONDS_FIELD_NUMBER: _ClassVar[int]
    tag: int
    direct: bool
    write: WriteRequest
    get: GetRequest
    scan: ScanRequest
    get_timestamp: GetTimestampRequest
    get_route: GetRouteRequest
    multi_get: MultiGetRequest
    get_usage: GetUsageRequest
    multi_scan: MultiScanRequest
    principal: str
    timeout_milliseconds: int
    def __init__(self, tag: _Optional[int] = ..., direct: bool = ..., write: _Optional[_Union[WriteRequest, _Mapping]] = ..., get: _Optional[_Union[GetRequest, _Mapping]] = ..., scan: _Optional[_Union[ScanRequest, _Mapping]] = ..., get_timestamp: _Optional[_Union[GetTimestampRequest, _Mapping]] = ..., get_route: _Optional[_Union[GetRouteRequest, _Mapping]] = ..., multi_get: _Optional[_Union[MultiGetRequest, _Mapping]] = ..., get_usage: _Optional[_Union[GetUsageRequest, _Mapping]] = ..., multi_scan: _Optional[_Union[MultiScanRequest, _Mapping]] = ..., principal: _Optional[str] = ..., timeout_milliseconds: _Optional[int] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ("tag", "error", "write", "get", "scan", "get_timestamp", "get_route", "get_usage")
    TAG_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    GET_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    GET_ROUTE_FIELD_NUMBER: _ClassVar[int]
    GET_USAGE_FIELD_NUMBER: _ClassVar[int]
    tag: int
    error: Error
    write: WriteResponse
    get: GetResponse
    scan: ScanPage
    get_timestamp: GetTimestampResponse
    get_route: GetRouteResponse
    get_usage: GetUsageResponse
    def __init__(self, tag: _Optional[int] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., write: _Optional[_Union[WriteResponse, _Mapping]] = ..., get: _Optional[_Union[GetResponse, _Mapping]] = ..., scan: _Optional[_Union[ScanPage, _Mapping]] = ..., get_timestamp: _Optional[_Union[GetTimestampResponse, _Mapping]] = ..., get_route: _Optional[_Union[GetRouteResponse, _Mapping]] = ..., get_usage: _Optional[_Union[GetUsageResponse, _Mapping]] = ...) -> None: ...

class GetRouteRequest(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    def __init__(self, key: _Optional[bytes] = ...) -> None: ...

class GetRouteResponse(_message.Message):
    __slots__ = ("route", "is_leader_busy")
    ROUTE_FIELD_NUMBER: _ClassVar[int]
    IS_LEADER_BUSY_FIELD_NUMBER: _ClassVar[int]
    route: Route
    is_leader_busy: bool
    def __init__(self, route: _Optional[_Union[Route, _Mapping]] = ..., is_leader_busy: bool = ...) -> None: ...

class RequestBatch(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    def __init__(self, requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ...) -> None: ...

class ResponseBatch(_message.Message):
    __slots__ = ("responses", "batch_interval_microseconds", "credit")
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    BATCH_INTERVAL_MICROSECONDS_FIELD_NUMBER: _ClassVar[int]
    CREDIT_FIELD_NUMBER: _ClassVar[int]
    responses: _containers.RepeatedCompositeFieldContainer[Response]
    batch_interval_microseconds: int
    credit: int
    def __init__(self, responses: _Optional[_Iterable[_Union[Response, _Mapping]]] = ..., batch_interval_microseconds: _Optional[int] = ..., credit: _Optional[int] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("code", "message", "routes", "timestamp", "has_backlog", "is_rate_limited", "precondition_index", "add_position", "read_timestamp")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    HAS_BACKLOG_FIELD_NUMBER: _ClassVar[int]
    IS_RATE_LIMITED_FIELD_NUMBER: _ClassVar[int]
    PRECONDITION_INDEX_FIELD_NUMBER: _ClassVar[int]
    ADD_POSITION_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    code: ErrorCode
    message: str
    routes: _containers.RepeatedCompositeFieldContainer[Route]
    timestamp: int
    has_backlog: bool
    is_rate_limited: bool
    precondition_index: int
    add_position: int
    read_timestamp: int
    def __init__(self, code: _Optional[_Union[ErrorCode, str]] = ..., message: _Optional[str] = ..., routes: _Optional[_Iterable[_Union[Route, _Mapping]]] = ..., timestamp: _Optional[int] = ..., has_backlog: bool = ..., is_rate_limited: bool = ..., precondition_index: _Optional[int] = ..., add_position: _Optional[int] = ..., read_timestamp: _Optional[int] = ...) -> None: ...

class ReplicaDescriptor(_message.Message):
    __slots__ = ("id", "role", "replaces_id")
    ID_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    REPLACES_ID_FIELD_NUMBER: _ClassVar[int]
    id: int
    role: ReplicaRole
    replaces_id: int
    def __init__(self, id: _Optional[int] = ..., role: _Optional[_Union[ReplicaRole, str]] = ..., replaces_id: _Optional[int] = ...) -> None: ...

class ShardDescriptor(_message.Message):
    __slots__ = ("id", "start", "end", "generation", "replicas", "next_replica_sequence", "lineage", "hold_parent_id", "merge_generation")
    ID_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    NEXT_REPLICA_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    HOLD_PARENT_ID_FIELD_NUMBER: _ClassVar[int]
    MERGE_GENERATION_FIELD_NUMBER: _ClassVar[int]
    id: int
    start: bytes
    end: bytes
    generation: int
    replicas: _containers.RepeatedCompositeFieldContainer[ReplicaDescriptor]
    next_replica_sequence: int
    lineage: _containers.RepeatedCompositeFieldContainer[ShardRecovery]
    hold_parent_id: int
    merge_generation: int
    def __init__(self, id: _Optional[int] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., generation: _Optional[int] = ..., replicas: _Optional[_Iterable[_Union[ReplicaDescriptor, _Mapping]]] = ..., next_replica_sequence: _Optional[int] = ..., lineage: _Optional[_Iterable[_Union[ShardRecovery, _Mapping]]] = ..., hold_parent_id: _Optional[int] = ..., merge_generation: _Optional[int] = ...) -> None: ...

class ShardRecovery(_message.Message):
    __slots__ = ("epoch", "shard_start", "replaced_epochs", "kept_through", "unresolved_purges")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    SHARD_START_FIELD_NUMBER: _ClassVar[int]
    REPLACED_EPOCHS_FIELD_NUMBER: _ClassVar[int]
    KEPT_THROUGH_FIELD_NUMBER: _ClassVar[int]
    UNRESOLVED_PURGES_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    shard_start: bytes
    replaced_epochs: _containers.RepeatedScalarFieldContainer[int]
    kept_through: int
    unresolved_purges: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, epoch: _Optional[int] = ..., shard_start: _Optional[bytes] = ..., replaced_epochs: _Optional[_Iterable[int]] = ..., kept_through: _Optional[int] = ..., unresolved_purges: _Optional[_Iterable[str]] = ...) -> None: ...

class Route(_message.Message):
    __slots__ = ("shard", "leader_node_id", "term")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    LEADER_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    shard: ShardDescriptor
    leader_node_id: int
    term: int
    def __init__(self, shard: _Optional[_Union[ShardDescriptor, _Mapping]] = ..., leader_node_id: _Optional[int] = ..., term: _Optional[int] = ...) -> None: ...

class NodeAddress(_message.Message):
    __slots__ = ("node_id", "address", "zone")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    address: str
    zone: str
    def __init__(self, node_id: _Optional[int] = ..., address: _Optional[str] = ..., zone: _Optional[str] = ...) -> None: ...

class GetRoutesRequest(_message.Message):
    __slots__ = ("span", "cursor", "max_route_count", "near_key")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    MAX_ROUTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    NEAR_KEY_FIELD_NUMBER: _ClassVar[int]
    span: Span
    cursor: bytes
    max_route_count: int
    near_key: bytes
    def __init__(self, span: _Optional[_Union[Span, _Mapping]] = ..., cursor: _Optional[bytes] = ..., max_route_count: _Optional[int] = ..., near_key: _Optional[bytes] = ...) -> None: ...

class GetRoutesResponse(_message.Message):
    __slots__ = ("routes", "nodes", "node_id", "cluster_id", "clock_timestamp", "is_clock_unchecked", "cursor", "predecessor_cluster_ids", "predecessor_end_timestamps", "api_version", "cluster_version", "is_isolated", "is_partial")
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    CLOCK_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    IS_CLOCK_UNCHECKED_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_CLUSTER_IDS_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_END_TIMESTAMPS_FIELD_NUMBER: _ClassVar[int]
    API_VERSION_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    IS_ISOLATED_FIELD_NUMBER: _ClassVar[int]
    IS_PARTIAL_FIELD_NUMBER: _ClassVar[int]
    routes: _containers.RepeatedCompositeFieldContainer[Route]
    nodes: _containers.RepeatedCompositeFieldContainer[NodeAddress]
    node_id: int
    cluster_id: int
    clock_timestamp: int
    is_clock_unchecked: bool
    cursor: bytes
    predecessor_cluster_ids: _containers.RepeatedScalarFieldContainer[int]
    predecessor_end_timestamps: _containers.RepeatedScalarFieldContainer[int]
    api_version: int
    cluster_version: int
    is_isolated: bool
    is_partial: bool
    def __init__(self, routes: _Optional[_Iterable[_Union[Route, _Mapping]]] = ..., nodes: _Optional[_Iterable[_Union[NodeAddress, _Mapping]]] = ..., node_id: _Optional[int] = ..., cluster_id: _Optional[int] = ..., clock_timestamp: _Optional[int] = ..., is_clock_unchecked: bool = ..., cursor: _Optional[bytes] = ..., predecessor_cluster_ids: _Optional[_Iterable[int]] = ..., predecessor_end_timestamps: _Optional[_Iterable[int]] = ..., api_version: _Optional[int] = ..., cluster_version: _Optional[int] = ..., is_isolated: bool = ..., is_partial: bool = ...) -> None: ...
