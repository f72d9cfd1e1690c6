"""Strict reads on a running cluster."""

import pytest

import tidemark
from tidemark import Client, Span


def test_strict_reads_return_the_acknowledged_rows(client: Client) -> None:
    keys = [b"strict/1", b"strict/2"]
    for key in keys:
        client.put(key, b"value")
    assert [row.key for row in client.scan(Span.from_prefix(b"strict/"), strict=True)] == keys
    assert [row and row.key for row in client.multi_get([b"absent-strict", *keys], strict=True).rows] == [None, *keys]
    with pytest.raises(tidemark.InvalidArgumentError, match="strict"):
        client.multi_get(keys, strict="yes")  # type: ignore[arg-type]
