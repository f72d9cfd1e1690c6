"""Concurrent changes of one retention policy."""

from datetime import timedelta
from typing import Any

import pytest

import tidemark
from tidemark import Client, Span, _changes


def test_change_that_loses_a_race_fails_its_precondition(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    span = Span.from_prefix(b"retention-race/")
    policy = client.set_retention(span, timedelta(hours=2))
    fetch_fence = _changes.fetch_fence

    def fetch_stale_fence(*arguments: Any) -> Any:
        monkeypatch.undo()
        fence = fetch_fence(*arguments)
        client.set_retention(span, timedelta(hours=3), if_policy_id=policy.id)
        return fence

    monkeypatch.setattr(_changes, "fetch_fence", fetch_stale_fence)
    with pytest.raises(tidemark.PreconditionFailedError):
        client.set_retention(span, timedelta(hours=4), if_policy_id=policy.id)
    client.remove_retention(span)
