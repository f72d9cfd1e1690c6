"""A client's writes are ordered after the commit timestamps of other clients' writes that it has received."""

import pytest
from conftest import Cluster

from tidemark import Batch, Client, PreconditionFailedError, Span
from tidemark._binding import Binding
from tidemark.proto import purges_pb2


def test_failed_precondition_orders_later_writes(cluster: Cluster, client: Client) -> None:
    put = client.put(b"received/key", b"")
    with Client(cluster.addresses) as other:
        with pytest.raises(PreconditionFailedError):
            other.write(Batch().put(b"received/key", b"").require_absent(b"received/key"))
        assert other._get_binding().highest_timestamp == put.commit_timestamp


def test_listed_receipt_orders_later_writes(cluster: Cluster, client: Client) -> None:
    span = Span.from_prefix(b"received-receipt/")
    purge = client.delete_range(span)
    with Client(cluster.addresses) as other:
        assert purge.purge_id in [receipt.id for receipt in other.list_purges(span)]
        assert other._get_binding().highest_timestamp >= purge.commit_timestamp


def test_given_up_receipt_does_not_order_later_writes() -> None:
    binding = Binding((7,))
    given_up = purges_pb2.Purge(commit_timestamp=9, state=purges_pb2.PURGE_STATE_GIVEN_UP)
    binding.observe_response(given_up)
    binding.observe_response(purges_pb2.ListPurgesResponse(purges=[given_up, purges_pb2.Purge(commit_timestamp=5)]))
    assert binding.highest_timestamp == 5
