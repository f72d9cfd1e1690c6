"""Holds and retention policies."""

import time
from datetime import timedelta
from typing import Any

import pytest

import tidemark
from tidemark import KEEP_FOREVER, Client, Span


def test_hold_is_listed_until_its_release(client: Client) -> None:
    span = Span.from_prefix(b"held/")
    hold = client.create_hold(span, name="case-17")
    assert client.create_hold(span, name="case-17").timestamp == hold.timestamp
    with pytest.raises(tidemark.TidemarkError, match="case-17"):
        client.create_hold(Span.from_prefix(b"other/"), name="case-17")
    assert [(listed.name, listed.span.start) for listed in client.list_holds()] == [("case-17", b"held/")]
    client.release_hold("case-17")
    assert client.list_holds() == []
    with pytest.raises(tidemark.NotFoundError):
        client.release_hold("unknown")


def test_retention_removes_only_the_rows_that_are_not_exempt(client: Client) -> None:
    outer, inner = Span.from_prefix(b"retained/"), Span.from_prefix(b"retained/pinned/")
    exemption = client.set_retention(inner, KEEP_FOREVER)
    policy = client.set_retention(outer, timedelta(days=30))
    assert client.list_retention(outer) == [policy, exemption]
    assert (policy.keep, exemption.keep) == (timedelta(days=30), KEEP_FOREVER)
    client.put(b"retained/1", b"")
    client.put(b"retained/pinned/1", b"")
    with pytest.raises(tidemark.TidemarkError, match="shorten"):
        client.set_retention(outer, timedelta(days=1), refuse_shortening=True)
    client.set_retention(outer, timedelta(seconds=1), if_policy_id=policy.id)
    deadline = time.monotonic() + 120
    while client.get(b"retained/1") is not None:
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert client.get(b"retained/pinned/1") is not None
    client.remove_retention(outer)
    assert client.list_retention(outer) == [exemption]


@pytest.mark.parametrize("keep", [None, 30, timedelta(0), timedelta(days=-1), timedelta(milliseconds=1500)])
def test_bad_retention_changes_nothing(client: Client, keep: Any) -> None:
    span = Span.from_prefix(b"unretained/")
    with pytest.raises(tidemark.InvalidArgumentError, match="keep"):
        client.set_retention(span, keep)
    assert client.list_retention(span) == []
