import pytest

import tidemark
from tidemark import Batch, Client, Seal, Span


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
    client.remove_all_seals(Span(b"part/m", b"part/n"))
    client.put(b"part/m", b"")
    assert client.list_seals(Span.from_prefix(b"part/")) == [Span(b"part/a", b"part/m"), Span(b"part/n", b"part/z")]


def test_removal_ends_only_the_named_seal(client: Client) -> None:
    span = Span.from_prefix(b"named-seals/")
    tenants = [Span.from_prefix(b"named-seals/%04d/" % index) for index in range(1000)]  # They fill several pages.
    client.create_seal(span, name="temporary")
    client.delete_range(*tenants, name="offboarding", seal=True)
    expected = [Seal("offboarding", tenant) for tenant in tenants]
    assert client.list_named_seals(span) == [Seal("temporary", span), *expected]
    assert client.list_seals(span) == [span]
    for change in (client.create_seal, client.remove_seal):
        with pytest.raises(tidemark.InvalidArgumentError):
            change(span, name="")
    client.remove_seal(span, name="temporary")
    assert client.list_named_seals(span) == expected
    client.put(b"named-seals/other", b"")
    with pytest.raises(tidemark.SealedError):
        client.put(b"named-seals/0001/a", b"")
