"""Session reads and their tokens."""

import asyncio
import random
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import Cluster, run_command

from tidemark import Batch, Client, InvalidArgumentError, PreconditionFailedError, Span, aio
from tidemark._session import SessionToken


def get_min_timestamp(session: Client, key: bytes) -> int:
    token = SessionToken(session.cluster_id)
    token.merge_token(session.get_session_token())
    return token.create_field(key, key + b"\x00").min_timestamp


def test_each_result_raises_its_session(client: Client) -> None:
    key, span = b"session/raised/1", Span.from_prefix(b"session/raised/")
    put, purge = client.put(key, b""), client.delete_range(span)

    def fail_precondition(session: Client) -> None:
        with pytest.raises(PreconditionFailedError):
            session.write(Batch().put(key, b"").require_timestamp(key, put.commit_timestamp))

    calls: list[Callable[[Client], object]] = [
        fail_precondition,
        lambda session: session.get(key),
        lambda session: session.scan_page(span),
        lambda session: session.multi_get([key]),
        lambda session: session.multi_scan([span], limit=1),
        lambda session: session.get_purge(str(purge.purge_id)),
        lambda session: list(session.list_purges(span)),
        lambda session: list(session.watch(span, from_timestamp=put.commit_timestamp, until_timestamp=purge.commit_timestamp)),
        lambda session: session.put(key, b""),
        lambda session: session.delete_range(span),
    ]
    for index, call in enumerate(calls):
        call(session := client.start_session())
        assert get_min_timestamp(session, key) >= purge.commit_timestamp, index
        assert get_min_timestamp(session, b"session/other") == 0, index


def test_session_continues_through_the_command_line(binary: Path, cluster: Cluster, client: Client, tmp_path: Path) -> None:
    session, path, span = client.start_session(), tmp_path / "token", Span.from_prefix(b"session/paged/")
    batch = Batch()
    for index in range(1500):
        batch.put(b"session/paged/%04d" % index, b"python")
    session.write(batch)
    path.write_text(session.get_session_token())
    run_command(binary, "put", "session/paged/0000", "go", "--session", path, "--endpoints", cluster.addresses[0])
    resumed = client.start_session(path.read_text().strip())
    rows = list(resumed.scan(span, uses_session=True))
    assert [row.value for row in rows] == [b"go"] + [b"python"] * 1499
    assert get_min_timestamp(client.start_session(path.read_text().strip()), rows[0].key) >= rows[0].timestamp
    assert resumed.get(rows[0].key, uses_session=True) == rows[0]


def test_session_read_sends_its_token(client: Client) -> None:
    token = SessionToken(client.cluster_id)
    token.raise_span(b"session/future/", b"session/future0", 1 << 62)
    session = client.start_session(token.encode_token())
    assert session.get(b"session/future/1") is None
    with pytest.raises(InvalidArgumentError, match="min_timestamp"):
        session.get(b"session/future/1", uses_session=True)
    with pytest.raises(InvalidArgumentError, match="min_timestamp"):
        session.scan_page(Span.from_prefix(b"session/future/"), uses_session=True)


def test_asyncio_session(cluster: Cluster) -> None:
    async def run_session() -> None:
        async with await aio.connect(cluster.addresses) as client:
            writer = client.start_session()
            await writer.put(b"session/aio", b"value")
            reader = client.start_session(writer.get_session_token())
            assert reader.get_session_token() == writer.get_session_token() != client.start_session().get_session_token()
            assert [row.value async for row in reader.scan(Span.from_prefix(b"session/aio"), uses_session=True)] == [b"value"]

    asyncio.run(run_session())


def test_invalid_use_is_refused(client: Client) -> None:
    with pytest.raises(InvalidArgumentError, match="no session"):
        client.get(b"key", uses_session=True)
    for token in ("", "%", "_w", "é", "A" * 3801):
        with pytest.raises(InvalidArgumentError):
            client.start_session(token)
    with pytest.raises(PreconditionFailedError):
        client.start_session(SessionToken(client.cluster_id ^ 2).encode_token())


def test_token_matches_a_list_of_keys() -> None:
    for seed in range(100):
        generator, token, expected = random.Random(seed), SessionToken(1), [0] * 40
        for _ in range(30):
            start, timestamp = generator.randrange(40), generator.randint(1, 20)
            end = min(start + generator.randint(1, 8), 40)
            token.raise_span(bytes([start]) if start else b"", bytes([end]) if end < 40 else b"", timestamp)
            expected[start:end] = [max(old, timestamp) for old in expected[start:end]]
            assert [token.create_field(bytes([key]), bytes([key, 0])).min_timestamp for key in range(40)] == expected


def test_coarse_token_lowers_no_timestamp() -> None:
    keys = [b"%08d" % (2 * index) + b"\xff" * (index % 2 * 200) for index in range(3000)]
    token, merged = SessionToken(1), SessionToken(1)
    for index, key in enumerate(keys):
        token.raise_span(key, key + b"\x00", index)
    merged.merge_token(token.encode_token())
    assert all(merged.create_field(key, key + b"\x00").min_timestamp >= index for index, key in enumerate(keys))
    assert merged.create_field(keys[-3], keys[-3] + b"\x00").min_timestamp == len(keys) - 3
