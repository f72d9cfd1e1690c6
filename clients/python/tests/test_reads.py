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


@pytest.mark.parametrize("unordered", [False, True])
def test_multi_scan_returns_a_page_for_each_span(client: Client, unordered: bool) -> None:
    client.write(Batch().put(b"a-pages/1", b"a").put(b"a-pages/2", b"b").put(b"z-pages/1", b"c"))
    spans = [Span.from_prefix(prefix) for prefix in (b"z-pages/", b"m-pages/", b"a-pages/")]
    pages = client.multi_scan(spans, limit=1, reverse=True, unordered=unordered)
    assert [[row.value for row in page.rows] for page in pages] == [[b"c"], [], [b"b"]]
    assert pages[1].remaining_span is None and pages[2].remaining_span is not None
    assert [row.value for row in client.scan(pages[2].remaining_span, read_timestamp=pages[2].read_timestamp)] == [b"a"]
    assert [row and row.value for row in client.multi_get([b"z-pages/1", b"a-pages/1"], unordered=unordered).rows] == [b"c", b"a"]
    with pytest.raises(InvalidArgumentError, match="spans has 0 elements"):
        client.multi_scan([], limit=1)
