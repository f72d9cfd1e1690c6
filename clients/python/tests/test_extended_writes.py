"""Timestamp keys, several preconditions and counters."""

import pytest

import tidemark
from tidemark import TIMESTAMP_PLACEHOLDER, Batch, Client, Counter, Span, _client, tuples


def test_keys_and_values_get_the_commit_timestamp(client: Client) -> None:
    batch = Batch().put_stamped(("stamped", 1), b"tuple", suffix=("sender",)).put_stamped(b"stamped/", b"bytes")
    timestamp = client.write(batch.put(b"stamped-latest", b"at" + TIMESTAMP_PLACEHOLDER, timestamp_offset=2)).commit_timestamp
    assert [tuples.unpack(row.key) for row in client.scan(Span.from_tuple(("stamped",)))] == [("stamped", 1, timestamp, "sender")]
    rows = client.multi_get([b"stamped/" + timestamp.to_bytes(8), b"stamped-latest"]).rows
    assert [row and row.value for row in rows] == [b"bytes", b"at" + timestamp.to_bytes(8)]
    for offset in (-8, 1):
        with pytest.raises(tidemark.InvalidArgumentError, match="timestamp_offset"):
            Batch().put(b"key", TIMESTAMP_PLACEHOLDER, timestamp_offset=offset)


@pytest.mark.parametrize("failed_index", range(3))
def test_every_precondition_must_hold(client: Client, failed_index: int) -> None:
    client.put(("required", failed_index, failed_index), b"")
    batch = Batch().put(("conditional", failed_index), b"")
    for index in range(3):
        batch.require_absent(("required", failed_index, index))
    with pytest.raises(tidemark.PreconditionFailedError) as failure:
        client.write(batch)
    assert failure.value.precondition_index == failed_index
    assert client.get(("conditional", failed_index)) is None


def test_counter_sums_its_adds(client: Client) -> None:
    assert client.get_counter(b"sum") == Counter(0, 0)
    since = client.add(b"sum", 0).commit_timestamp
    client.add(b"sum", -5)
    with pytest.raises(tidemark.PreconditionFailedError) as failure:
        client.add(b"sum", -(2**63))
    assert failure.value.precondition_index is None
    assert client.get_counter(b"sum") == Counter(-5, since)


def test_cluster_of_an_earlier_version_gets_no_add(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_client, "_EXTENDED_WRITES_VERSION", 1000)
    with pytest.raises(tidemark.InvalidArgumentError, match="finalize the upgrade"):
        client.add(b"unsupported", 1)
    assert client.get(b"unsupported") is None
