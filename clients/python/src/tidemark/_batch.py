"""Atomic writes."""

from collections.abc import Iterable
from datetime import datetime
from types import EllipsisType
from typing import Self

from tidemark import tuples
from tidemark._errors import InvalidArgumentError
from tidemark._types import Key, Span, check_text, check_type, encode_key, encode_span, encode_timestamp
from tidemark.proto import kv_pb2

# The start of 2020, which earlier clients send for every earlier time too.
_AMBIGUOUS_CUTOFF = 1_577_836_800 * 10**9
_MAX_PRECONDITION_COUNT = 100
_MAX_BATCH_BYTES, _OPERATION_BYTES = 16 << 20, 16
TIMESTAMP_PLACEHOLDER = b"\xff" * 8
"""The bytes of a value that become its big-endian commit timestamp."""


class Batch:
    """Puts, point deletes and range deletes on any shards, applied atomically. A key may appear once. Not thread-safe."""

    def __init__(self) -> None:
        self._request = kv_pb2.WriteRequest()
        self._has_computation = False
        # As a node counts the operations against its limit.
        self._byte_count = 0

    def put(self, key: Key, value: bytes, *, timestamp_offset: int | None = None) -> Self:
        """Store value under key. The put survives the batch's own range deletes. timestamp_offset is that of a TIMESTAMP_PLACEHOLDER."""
        check_type("value", value, bytes)
        computation = None if timestamp_offset is None else _create_computation(value, timestamp_offset)
        self._add_mutation(encode_key("key", key), value, computation)
        self._has_computation |= computation is not None
        return self

    def put_stamped(self, prefix: Key, value: bytes, *, suffix: Key = b"", timestamp_offset: int | None = None) -> Self:
        """Like put, with the key of prefix, the commit timestamp and suffix. That is an integer after a tuple, or else eight bytes.

        No two writes get the same key, and a reader that scans prefix above its last key misses none.
        """
        placeholder = tuples.pack((2**64 - 1,)) if isinstance(prefix, tuple) else TIMESTAMP_PLACEHOLDER
        key = encode_key("prefix", prefix) + placeholder
        computation = _create_computation(check_type("value", value, bytes), timestamp_offset)
        computation.key_timestamp_offset = len(key) - len(TIMESTAMP_PLACEHOLDER)
        if suffix not in (b"", ()):
            key += encode_key("suffix", suffix)
        self._add_mutation(key, value, computation)
        self._has_computation = True
        return self

    def add(self, key: Key, delta: int) -> Self:
        """Add delta to the counter at key, exactly once. An overflow, or a value that is no counter, raises PreconditionFailedError."""
        if isinstance(delta, bool) or not -(2**63) <= check_type("delta", delta, int) < 2**63:
            raise InvalidArgumentError(f"delta is {delta!r}, expected an integer in [-2**63, 2**63)")
        self._add_mutation(encode_key("key", key), computation=kv_pb2.Computation(add=delta))
        self._has_computation = True
        return self

    def delete(self, key: Key) -> Self:
        """Remove key."""
        self._add_mutation(encode_key("key", key), is_delete=True)
        return self

    def delete_range(self, span: Span) -> Self:
        """Remove the versions in span at or below the batch's cutoff."""
        self._request.range_deletes.append(encoded := encode_span(span))
        self._byte_count += len(encoded.start) + len(encoded.end) + _OPERATION_BYTES
        return self

    def set_cutoff(self, cutoff: int | datetime) -> Self:
        """Replace the default cutoff, which covers every write acknowledged before Client.write is called."""
        self._request.cutoff = encode_timestamp("cutoff", cutoff)
        if self._request.cutoff == _AMBIGUOUS_CUTOFF:
            self._request.purge.is_cutoff_exact = True
        return self

    def set_purge_name(self, name: str) -> Self:
        """Name the range deletes and point deletes. A later write with the name returns the first result while its receipt is kept."""
        self._request.purge.name = check_text("name", name)
        return self

    def describe_cutoff(self, description: str) -> Self:
        """Say how a named batch's cutoff was chosen, such as "older than 90 days". A rerun needs the same description or cutoff."""
        self._request.purge.cutoff_argument = check_text("description", description)
        return self

    def allow_large_purge(self) -> Self:
        """Permit range deletes above the cluster's size and shard count limits."""
        self._request.purge.allow_large = True
        return self

    def seal_spans(self) -> Self:
        """Atomically seal the spans and remove all of their rows. The batch must have only range deletes, and no cutoff."""
        self._request.purge.seal = True
        return self

    def require_timestamp(self, key: Key, timestamp: int) -> Self:
        """Apply the batch only if the visible version of key has this timestamp."""
        return self._add_precondition(
            kv_pb2.Precondition(key=encode_key("key", key), if_timestamp=encode_timestamp("timestamp", timestamp))
        )

    def require_absent(self, key: Key) -> Self:
        """Apply the batch only if key has no visible version."""
        return self._add_precondition(kv_pb2.Precondition(key=encode_key("key", key), if_absent=True))

    def _add_mutation(self, key: bytes, value: bytes = b"", computation: kv_pb2.Computation | None = None, is_delete: bool = False) -> None:
        self._request.mutations.add(key=key, value=value, computation=computation, delete=is_delete)
        self._byte_count += len(key) + len(value) + _OPERATION_BYTES

    def _check_size(self) -> None:
        """Refuse a batch that gRPC would reject at the transport, which cannot be told from a lost response."""
        if self._byte_count == 0:
            raise InvalidArgumentError("batch has no operations")
        if self._byte_count > _MAX_BATCH_BYTES:
            raise InvalidArgumentError(f"batch has {self._byte_count} bytes, above the limit of {_MAX_BATCH_BYTES}")

    def _needs_default_cutoff(self) -> bool:
        return bool(self._request.range_deletes) and not self._request.cutoff and not self._request.purge.seal

    def _add_precondition(self, precondition: kv_pb2.Precondition) -> Self:
        request = self._request
        if len(request.preconditions) == _MAX_PRECONDITION_COUNT:
            raise InvalidArgumentError(f"batch already has the limit of {_MAX_PRECONDITION_COUNT} preconditions")
        if request.HasField("precondition"):
            request.preconditions.append(request.precondition)
            request.ClearField("precondition")
        (request.preconditions.add() if request.preconditions else request.precondition).CopyFrom(precondition)
        return self


def _create_computation(value: bytes, timestamp_offset: int | None) -> kv_pb2.Computation:
    if timestamp_offset is not None and (
        check_type("timestamp_offset", timestamp_offset, int) < 0 or not value.startswith(TIMESTAMP_PLACEHOLDER, timestamp_offset)
    ):
        raise InvalidArgumentError(f"value has no TIMESTAMP_PLACEHOLDER at timestamp_offset {timestamp_offset}")
    return kv_pb2.Computation(value_timestamp_offset=timestamp_offset)


def create_purge_batch(spans: Iterable[Span], cutoff: int | datetime | EllipsisType, name: str | EllipsisType, seal: bool) -> Batch:
    """Return the batch for the arguments of Client.delete_range."""
    batch = Batch()
    for span in spans:
        batch.delete_range(span)
    if not isinstance(cutoff, EllipsisType):
        batch.set_cutoff(cutoff)
    if not isinstance(name, EllipsisType):
        batch.set_purge_name(name)
    return batch.seal_spans() if check_type("seal", seal, bool) else batch
