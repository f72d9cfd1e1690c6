"""Keys, spans, timestamps and results.

Protobuf reads None, zero and empty values as "use the default", which for a range delete is the widest choice.
So every argument is checked here before it reaches a message.
"""

import struct
from collections.abc import Iterable
from dataclasses import KW_ONLY, dataclass
from datetime import UTC, datetime, timedelta
from typing import TypeAlias, TypeVar

from tidemark import tuples
from tidemark._errors import InvalidArgumentError
from tidemark.proto import kv_pb2

Key: TypeAlias = bytes | tuple[tuples.Element, ...]

_Value = TypeVar("_Value")
_COUNTER = struct.Struct(">qQ")
# The start of 1971.
_MIN_TIMESTAMP = 31_536_000 * 10**9


def check_type(parameter: str, value: object, expected: type[_Value]) -> _Value:
    if not isinstance(value, expected):
        raise InvalidArgumentError(f"{parameter} has the type {type(value).__name__}, expected {expected.__name__}")
    return value


def check_text(parameter: str, value: str) -> str:
    if not check_type(parameter, value, str):
        raise InvalidArgumentError(f"{parameter} is empty")
    try:
        value.encode()
    except UnicodeEncodeError as error:
        raise InvalidArgumentError(f"{parameter} is not Unicode text: {error}") from None
    return value


def check_positive_integer(parameter: str, value: int, bit_count: int) -> int:
    if isinstance(value, bool) or not 0 < check_type(parameter, value, int) < 1 << bit_count:
        raise InvalidArgumentError(f"{parameter} is {value!r}, expected an integer from 1 to 2**{bit_count} - 1")
    return value


def check_seconds(parameter: str, value: float, limit: float) -> float:
    if not isinstance(value, int | float) or not 0 < value <= limit:
        raise InvalidArgumentError(f"{parameter} is {value!r}, expected more than 0 and at most {limit} seconds")
    return value


def encode_key(parameter: str, key: Key) -> bytes:
    if not isinstance(key, bytes | tuple):
        raise InvalidArgumentError(f"{parameter} has the type {type(key).__name__}, expected bytes or tuple")
    if not key:
        raise InvalidArgumentError(f"{parameter} is empty")
    return key if isinstance(key, bytes) else tuples.pack(key)


def encode_timestamp(parameter: str, value: int | datetime) -> int:
    """Return Unix nanoseconds, never zero. A datetime in 1970 gives the start of 1971, which is below every row's."""
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise InvalidArgumentError(f"{parameter} is {value}, expected a datetime with a time zone")
        value = (value - datetime(1970, 1, 1, tzinfo=UTC)) // timedelta(microseconds=1) * 1000
        if value >= 10**9:
            value = max(value, _MIN_TIMESTAMP)
    return check_positive_integer(parameter, value, 64)


@dataclass(frozen=True)
class Span:
    """The key range [start, end). A bound may be omitted only if its flag is set."""

    start: Key = b""
    end: Key = b""
    _: KW_ONLY
    unbounded_start: bool = False
    unbounded_end: bool = False

    def __post_init__(self) -> None:
        encoded = encode_span(self)
        if not encoded.unbounded_end and encoded.start >= encoded.end:
            raise InvalidArgumentError(f"start {self.start!r:.100} is not below end {self.end!r:.100}")

    @classmethod
    def from_tuple(cls, elements: tuple[tuples.Element, ...]) -> "Span":
        """Return the span of the tuple and of every tuple that extends it."""
        start = encode_key("elements", tuples.pack(elements))
        return cls(start, start + b"\xff")

    @classmethod
    def from_prefix(cls, prefix: bytes) -> "Span":
        """Return the span of the keys that begin with prefix. b"t/12" also covers b"t/123", so include the separator."""
        stem = encode_key("prefix", check_type("prefix", prefix, bytes)).rstrip(b"\xff")
        return cls(prefix, stem[:-1] + bytes([stem[-1] + 1])) if stem else cls(prefix, unbounded_end=True)


def _encode_bound(parameter: str, bound: Key, is_unbounded: bool) -> bytes:
    if not check_type(f"unbounded_{parameter}", is_unbounded, bool):
        return encode_key(parameter, bound)
    if bound != b"":
        raise InvalidArgumentError(f"{parameter} and unbounded_{parameter} are both set")
    return b""


def encode_span(span: Span) -> kv_pb2.Span:
    check_type("span", span, Span)
    return kv_pb2.Span(
        start=_encode_bound("start", span.start, span.unbounded_start),
        end=_encode_bound("end", span.end, span.unbounded_end),
        unbounded_start=span.unbounded_start,
        unbounded_end=span.unbounded_end,
    )


def decode_span(span: kv_pb2.Span) -> Span:
    return Span(span.start, span.end, unbounded_start=span.unbounded_start, unbounded_end=span.unbounded_end)


@dataclass(frozen=True, slots=True)
class Row:
    """The visible version of a key. timestamp is the commit timestamp of its write, in Unix nanoseconds."""

    key: bytes
    value: bytes
    timestamp: int


_set_key, _set_value, _set_timestamp = (vars(Row)[name].__set__ for name in ("key", "value", "timestamp"))


def decode_rows(messages: Iterable[kv_pb2.Row]) -> list[Row]:
    """Fill the slots directly, because the constructor of a frozen dataclass takes longer than decoding a row."""
    rows = []
    for message in messages:
        row = object.__new__(Row)
        _set_key(row, message.key)
        _set_value(row, message.value)
        _set_timestamp(row, message.timestamp)
        rows.append(row)
    return rows


@dataclass(frozen=True)
class Page:
    """One page of a scan, possibly short or empty. The scan is complete when remaining_span is None."""

    rows: list[Row]
    read_timestamp: int
    remaining_span: Span | None


@dataclass(frozen=True)
class MultiGetResult:
    """rows has an element for each requested key, in the same order. It is None if the key is absent."""

    rows: list[Row | None]
    read_timestamp: int


@dataclass(frozen=True)
class Counter:
    """The value that adds store. since is the commit timestamp of the add that found the key absent. Both are 0 for an absent key."""

    total: int = 0
    since: int = 0

    @classmethod
    def from_value(cls, value: bytes) -> "Counter":
        """Decode the value of a row."""
        if len(check_type("value", value, bytes)) != _COUNTER.size:
            raise InvalidArgumentError(f"the value has {len(value)} bytes, expected the {_COUNTER.size} of a counter")
        return cls(*_COUNTER.unpack(value))


@dataclass(frozen=True)
class Usage:
    """An estimate of a span. byte_count is the size of the keys and values, before compression and replication."""

    row_count: int
    byte_count: int


@dataclass(frozen=True)
class WriteResult:
    """An acknowledged write. cutoff and purge_id are None unless it has range deletes."""

    commit_timestamp: int
    cutoff: int | None
    purge_id: str | None
    already_run: bool
    """This is the result of an earlier write with the same purge name, and nothing was written."""
