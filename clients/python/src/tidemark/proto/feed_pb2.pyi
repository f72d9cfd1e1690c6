from tidemark.proto import kv_pb2 as _kv_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class WatchRequest(_message.Message):
    __slots__ = ("span", "from_timestamp", "until_timestamp", "cluster_id")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    FROM_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    UNTIL_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    span: _kv_pb2.Span
    from_timestamp: int
    until_timestamp: int
    cluster_id: int
    def __init__(self, span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., from_timestamp: _Optional[int] = ..., until_timestamp: _Optional[int] = ..., cluster_id: _Optional[int] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ("timestamp", "key", "value", "delete", "span", "cutoff", "purge_id", "origin")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    CUTOFF_FIELD_NUMBER: _ClassVar[int]
    PURGE_ID_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    key: bytes
    value: bytes
    delete: bool
    span: _kv_pb2.Span
    cutoff: int
    purge_id: str
    origin: int
    def __init__(self, timestamp: _Optional[int] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., delete: bool = ..., span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., cutoff: _Optional[int] = ..., purge_id: _Optional[str] = ..., origin: _Optional[int] = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ("changes", "resolved_timestamp", "cluster_id")
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    RESOLVED_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    resolved_timestamp: int
    cluster_id: int
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., resolved_timestamp: _Optional[int] = ..., cluster_id: _Optional[int] = ...) -> None: ...

class ListPartitionsRequest(_message.Message):
    __slots__ = ("span", "count")
    SPAN_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    span: _kv_pb2.Span
    count: int
    def __init__(self, span: _Optional[_Union[_kv_pb2.Span, _Mapping]] = ..., count: _Optional[int] = ...) -> None: ...

class ListPartitionsResponse(_message.Message):
    __slots__ = ("partitions",)
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    partitions: _containers.RepeatedCompositeFieldContainer[_kv_pb2.Span]
    def __init__(self, partitions: _Optional[_Iterable[_Union[_kv_pb2.Span, _Mapping]]] = ...) -> None: ...
