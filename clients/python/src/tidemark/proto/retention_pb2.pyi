from tidemark.proto import kv_pb2 as _kv_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class RetentionPolicy(_message.Message):
    __slots__ = ("id", "span", "keep_seconds", "timestamp")
    ID_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    KEEP_SECONDS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    id: str
    span: _kv_pb2.Span
    keep_seconds: int
    timestamp: int
    def __init__(self, id: _Optional[str] = ..., span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., keep_seconds: _Optional[int] = ..., timestamp: _Optional[int] = ...) -> None: ...

class ChangeRetentionRequest(_message.Message):
    __slots__ = ("span", "keep_seconds", "keeps_forever", "id", "fence", "allow_large", "refuses_shortening", "is_dry_run", "if_policy_id")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    KEEP_SECONDS_FIELD_NUMBER: _ClassVar[int]
    KEEPS_FOREVER_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    ALLOW_LARGE_FIELD_NUMBER: _ClassVar[int]
    REFUSES_SHORTENING_FIELD_NUMBER: _ClassVar[int]
    IS_DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    IF_POLICY_ID_FIELD_NUMBER: _ClassVar[int]
    span: _kv_pb2.Span
    keep_seconds: int
    keeps_forever: bool
    id: _kv_pb2.RequestId
    fence: _kv_pb2.Fence
    allow_large: bool
    refuses_shortening: bool
    is_dry_run: bool
    if_policy_id: str
    def __init__(self, span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., keep_seconds: _Optional[int] = ..., keeps_forever: bool = ..., id: _Optional[_Union[_kv_pb2.RequestId, _Mapping]] = ..., fence: _Optional[_Union[_kv_pb2.Fence, _Mapping]] = ..., allow_large: bool = ..., refuses_shortening: bool = ..., is_dry_run: bool = ..., if_policy_id: _Optional[str] = ...) -> None: ...

class ChangeRetentionResponse(_message.Message):
    __slots__ = ("policy", "cutoff", "has_policy")
    POLICY_FIELD_NUMBER: _ClassVar[int]
    CUTOFF_FIELD_NUMBER: _ClassVar[int]
    HAS_POLICY_FIELD_NUMBER: _ClassVar[int]
    policy: RetentionPolicy
    cutoff: int
    has_policy: bool
    def __init__(self, policy: _Optional[_Union[RetentionPolicy, _Mapping]] = ..., cutoff: _Optional[int] = ..., has_policy: bool = ...) -> None: ...

class ListRetentionRequest(_message.Message):
    __slots__ = ("span", "page_token")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    span: _kv_pb2.Span
    page_token: bytes
    def __init__(self, span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., page_token: _Optional[bytes] = ...) -> None: ...

class ListRetentionResponse(_message.Message):
    __slots__ = ("policies", "next_page_token")
    POLICIES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    policies: _containers.RepeatedCompositeFieldContainer[RetentionPolicy]
    next_page_token: bytes
    def __init__(self, policies: _Optional[_Iterable[_Union[RetentionPolicy, _Mapping]]] = ..., next_page_token: _Optional[bytes] = ...) -> None: ...
