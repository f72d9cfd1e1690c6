import time
from contextlib import closing

import pytest

import tidemark
from tidemark import Client, DeleteEvent, DeleteRangeEvent, PutEvent, ResolvedEvent, Span


def test_feed_lists_the_changes_between_its_bounds(client: Client) -> None:
    span = Span.from_prefix(b"feed/")
    start = client.put(b"feed/before", b"").commit_timestamp
    put = client.put(b"feed/a", b"\xff")
    client.put(b"feed0", b"")
    delete = client.delete(b"feed/a")
    purge = client.delete_range(Span(b"fee", b"feed/z"))
    client.put(b"feed/after", b"")
    events = list(client.watch(span, from_timestamp=start, until_timestamp=purge.commit_timestamp))
    assert events[0] == ResolvedEvent(start, client.cluster_id)
    assert events[-1] == ResolvedEvent(purge.commit_timestamp, client.cluster_id)
    assert purge.cutoff is not None
    assert purge.purge_id is not None
    assert [event for event in events if not isinstance(event, ResolvedEvent)] == [
        PutEvent(put.commit_timestamp, b"feed/a", b"\xff", put.commit_timestamp),
        DeleteEvent(delete.commit_timestamp, b"feed/a"),
        DeleteRangeEvent(purge.commit_timestamp, Span(b"feed/", b"feed/z"), purge.cutoff, purge.purge_id),
    ]


def test_feed_starts_now_by_default(client: Client) -> None:
    client.put(b"live/before", b"")
    with closing(client.watch(Span.from_prefix(b"live/"))) as events:
        assert isinstance(next(events), ResolvedEvent)
        put = client.put(b"live/after", b"value")
        actual = next(event for event in events if isinstance(event, PutEvent))
        assert actual == PutEvent(put.commit_timestamp, b"live/after", b"value", put.commit_timestamp)


def watch_until_the_first_threshold(client: Client) -> None:
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        next(client.watch(Span.from_prefix(b"old/"), from_timestamp=1_600_000_000 * 10**9))


def test_feed_fails_below_the_history(client: Client) -> None:
    with pytest.raises(tidemark.BelowGCThresholdError):
        watch_until_the_first_threshold(client)


def test_feed_refuses_the_timestamp_of_another_cluster(client: Client) -> None:
    with pytest.raises(tidemark.ClusterReplacedError):
        client.watch(Span.from_prefix(b"old/"), cluster_id=1)


def test_partitions_end_at_shard_boundaries(client: Client) -> None:
    assert client.list_partitions(Span(b"scan/", b"scan/1"), 2) == [Span(b"scan/", b"scan/0700"), Span(b"scan/0700", b"scan/1")]
    with pytest.raises(tidemark.InvalidArgumentError):
        client.list_partitions(Span(b"a", b"b"), -1)
