"""The seals that a client lists."""

from collections.abc import Iterable
from dataclasses import dataclass

from tidemark._types import Span, decode_span
from tidemark.proto import kv_pb2, purges_pb2


@dataclass(frozen=True)
class Seal:
    """A span of one seal. name is empty if an earlier release has stored the seal, which only remove_all_seals ends."""

    name: str
    span: Span


def join_seals(parts: Iterable[purges_pb2.NamedSeal]) -> list[Seal]:
    """Join the parts of each name that touch. parts are sorted by start key, and are modified."""
    joined: list[purges_pb2.NamedSeal] = []
    last_spans: dict[str, kv_pb2.Span] = {}
    for part in parts:
        last = last_spans.get(part.name)
        if last is not None and last.end == part.span.start:
            last.end, last.unbounded_end = part.span.end, part.span.unbounded_end
        else:
            joined.append(part)
            last_spans[part.name] = part.span
    return [Seal(seal.name, decode_span(seal.span)) for seal in joined]
