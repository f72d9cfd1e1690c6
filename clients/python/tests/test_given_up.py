"""The receipt of a purge that an operator's recovery has given up."""

import pytest

import tidemark
from tidemark import Client


def test_wait_for_erasure_fails_for_a_given_up_purge(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(client._connection, "call_method", lambda *_: tidemark.Purge(state=tidemark.PURGE_STATE_GIVEN_UP))
    with pytest.raises(tidemark.PreconditionFailedError, match="given up"):
        client.wait_for_erasure("18f81d73c06e721e-0d48c834", timeout=60)
