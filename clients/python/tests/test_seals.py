import pytest

import tidemark
from tidemark import Batch, Client, Span


def test_sealed_purge_keeps_the_span_empty(client: Client) -> None:
    tenant = Span.from_prefix(b"sealed/1/")
    put = client.put(b"sealed/1/a", b"")
    with pytest.raises(tidemark.InvalidArgumentError):
        client.delete_range(tenant, cutoff=put.commit_timestamp, seal=True)
    assert client.list_seals(tenant) == []
    assert not client.delete_range(tenant, name="sealed-1", seal=True).already_run
    assert client.delete_range(tenant, name="sealed-1", seal=True).already_run
    with pytest.raises(tidemark.SealedError):
        client.write(Batch().put(b"sealed/1/a", b"").put(b"sealed/2/a", b""))
    assert list(client.scan(Span.from_prefix(b"sealed/"))) == []


def test_removal_unseals_part_of_a_seal(client: Client) -> None:
    span = Span(b"part/a", b"part/z")
    assert client.put(b"part/m", b"").commit_timestamp <= client.create_seal(span)
    client.remove_seal(Span(b"part/m", b"part/n"))
    client.put(b"part/m", b"")
    assert client.list_seals(Span.from_prefix(b"part/")) == [Span(b"part/a", b"part/m"), Span(b"part/n", b"part/z")]
