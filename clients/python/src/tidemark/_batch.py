"""Atomic writes."""

from datetime import datetime
from typing import Self

from tidemark._errors import InvalidArgumentError
from tidemark._types import Key, Span, check_text, check_type, encode_key, encode_span, encode_timestamp
from tidemark.proto import kv_pb2

# The start of 2020, which earlier clients send for every earlier time too.
_AMBIGUOUS_CUTOFF = 1_577_836_800 * 10**9


class Batch:
    """Puts, point deletes and range deletes on any shards, applied atomically. A key may appear once. Not thread-safe."""

    def __init__(self) -> None:
        self._request = kv_pb2.WriteRequest()

    def put(self, key: Key, value: bytes) -> Self:
        """Store value under key. The put survives the batch's own range deletes."""
        self._request.mutations.add(key=encode_key("key", key), value=check_type("value", value, bytes))
        return self

    def delete(self, key: Key) -> Self:
        """Remove key."""
        self._request.mutations.add(key=encode_key("key", key), delete=True)
        return self

    def delete_range(self, span: Span) -> Self:
        """Remove the versions in span at or below the batch's cutoff."""
        self._request.range_deletes.append(encode_span(span))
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
        return self._set_precondition(
            kv_pb2.Precondition(key=encode_key("key", key), if_timestamp=encode_timestamp("timestamp", timestamp))
        )

    def require_absent(self, key: Key) -> Self:
        """Apply the batch only if key has no visible version."""
        return self._set_precondition(kv_pb2.Precondition(key=encode_key("key", key), if_absent=True))

    def _set_precondition(self, precondition: kv_pb2.Precondition) -> Self:
        if self._request.HasField("precondition"):
            raise InvalidArgumentError("batch has 2 preconditions, above the limit of 1")
        self._request.precondition.CopyFrom(precondition)
        return self
