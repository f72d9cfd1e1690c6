from typing import Any

import pytest

from tidemark import Batch, Client, InvalidArgumentError, Row, Span, tuples


def test_multi_get_returns_rows_in_request_order(client: Client) -> None:
    written = client.write(Batch().put(b"a-multi", b"first").put(("multi", 1), b""))
    keys: list[Any] = [("multi", 1), b"z-multi-absent", b"a-multi"]
    result = client.multi_get(keys)
    assert result.rows == [
        Row(tuples.pack(keys[0]), b"", written.commit_timestamp),
        None,
        Row(b"a-multi", b"first", written.commit_timestamp),
    ]
    client.delete(b"a-multi")
    assert client.multi_get(keys).rows[2] is None
    assert client.multi_get(keys, read_timestamp=result.read_timestamp) == result


@pytest.mark.parametrize("keys", [[], None, b"key", (b"a", b"b"), ["text"], [b""], [b"a"] * 1001, [bytes(8193)]])
def test_multi_get_refuses_invalid_keys(client: Client, keys: Any) -> None:
    with pytest.raises(InvalidArgumentError, match="keys"):
        client.multi_get(keys)


def test_keys_count_and_usage_describe_the_same_rows(client: Client) -> None:
    span, batch, keys = Span.from_prefix(b"count/"), Batch(), [b"count/%04d" % index for index in range(2500)]
    for key in keys:
        batch.put(key, bytes(990))
    timestamp = client.write(batch).commit_timestamp
    assert list(client.scan(span, keys_only=True)) == [Row(key, b"", timestamp) for key in keys]
    usage = client.get_usage(span)
    assert (usage.row_count, usage.byte_count) == pytest.approx((2500, 2_500_000), rel=0.1)
    client.delete(keys[0])
    assert (client.count_rows(span), client.count_rows(span, read_timestamp=timestamp)) == (2499, 2500)
