"""Clusters of real node processes, built from this repository."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from tidemark import Client
from tidemark._connection import Connection


@dataclass
class Cluster:
    addresses: list[str]
    process_ids: list[int]


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True, timeout=600, cwd=Path(__file__).parents[3]).stdout


def prefer_first_endpoint(connection: Connection) -> None:
    connection._preference.home_index = connection._preference.index = 0


@contextmanager
def start_cluster(binary: Path, directory: Path, *flags: str | Path) -> Iterator[Cluster]:
    try:
        output = run_command(binary, "local", "start", "--dir", directory, "--base-port=0", "--memory=2GiB", "--output=json", *flags)
        nodes = json.loads(output)["nodes"]
        yield Cluster([node["address"] for node in nodes], [node["pid"] for node in nodes])
    finally:
        run_command(binary, "local", "stop", "--dir", directory)


@pytest.fixture(scope="session")
def binary(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("bin") / "tidemark"
    run_command("go", "build", "-o", path, "./cmd/tidemark")
    return path


@pytest.fixture(scope="session")
def cluster(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(binary, tmp_path_factory.mktemp("cluster"), "--nodes=3", "--split-keys=scan/0700,scan/1900") as started:
        yield started


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with Client(cluster.addresses, cutoff_timeout=20) as connected:
        yield connected
