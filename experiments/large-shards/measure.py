"""Fills a running cluster with real rows, and times operations on its large shards under load."""

import argparse
import json
import random
import re
import subprocess
import time
import urllib.request
from collections.abc import Callable
from typing import Any

HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
TENANT_COUNT = 1000


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.addresses = options, options.endpoints.split(",")

    def run_command(self, arguments: str, text: str | None = None) -> Any:
        command = [self.options.binary, *arguments.split(), "-o", "json", "--timeout", "9m", "--endpoints", self.options.endpoints]
        return json.loads(subprocess.run(command, input=text, stdout=subprocess.PIPE, text=True, check=True).stdout or "{}")

    def start_load(self, flags: str) -> subprocess.Popen[bytes]:
        flags += f" --tenants {TENANT_COUNT} --skew 0 --retention 100h --rows-per-range-delete 0 --max-checked-rate 200 --shards 1 --skip-cpu"
        command = [self.options.binary, "workload", "run", "-o", "json", "--endpoints", self.options.endpoints, *flags.split()]
        return subprocess.Popen([*command, "--seed", str(random.getrandbits(30))], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def sum_metrics(self, *names: str) -> list[float]:
        texts = [HTTP_OPENER.open(f"http://{address}/metrics", timeout=30).read().decode() for address in self.addresses]
        return [sum(float(value) for text in texts for value in re.findall(rf"^(?:tidemark_)?{name} (\S+)", text, re.MULTILINE)) for name in names]

    def list_shards(self) -> list[dict[str, Any]]:
        return [shard for shard in self.run_command("shard list")["shards"] if not shard["is_system"]]

    def measure(self, label: str, operation: Callable[[], object], load_seconds: float) -> None:
        """Runs operation at the start of load_seconds of load, or without load if that is zero."""
        generator = None
        if load_seconds:
            generator = self.start_load(f"--rate {self.options.rate} --clients 8 --older-page-share 0.25 --warm-up 3s --duration {load_seconds}s")
            time.sleep(3.2)
        names = ("process_cpu_seconds_total", "store_sent_snapshot_bytes", "store_engine_compacted_bytes", "merge_copied_bytes")
        first, start_time = self.sum_metrics(*names), time.monotonic()
        operation()
        duration = time.monotonic() - start_time
        cpu, sent, compacted, copied = (last - value for value, last in zip(first, self.sum_metrics(*names), strict=True))
        line = f"{label}: {duration:.1f} s, CPU {cpu:.1f} s, MB sent {sent / 1e6:.0f}, compacted {compacted / 1e6:.0f}, merged {copied / 1e6:.0f}"
        if generator:
            report = json.loads(generator.communicate()[0])
            fields = ("write_p50_ms", "write_p99_ms", "read_p50_ms", "read_p99_ms", "longest_write_ms", "error_count", "violation_count")
            line += "; " + " ".join(f"{name}={report[name]:.1f}" for name in fields)
        sizes = sorted(round(shard["stored_bytes"] / 2**20) for shard in self.list_shards())
        print(f"{line}; {len(sizes)} shards of {sizes[0]} to {sizes[-1]} MiB, {sum(sizes)} in all", flush=True)


def fill_shards(cluster: Cluster) -> None:
    while sum(shard["stored_bytes"] for shard in cluster.list_shards()) < cluster.options.size_mib << 20:
        flags = "--profile ingest --duration 10s --concurrency 4096 --generator-count 2 --generator-index"
        for generator in [cluster.start_load(f"{flags} {index}") for index in range(2)]:
            generator.communicate()


def move_shard(cluster: Cluster) -> None:
    shard = cluster.list_shards()[0]
    source = next(node for node in shard["voter_node_ids"] if node != shard["leader_node_id"])
    target = next(node for node in range(1, len(cluster.addresses) + 1) if node not in shard["voter_node_ids"])
    cluster.run_command(f"shard move {shard['id']} --from {source} --to {target}")


def erase_tenants(cluster: Cluster) -> None:
    receipts = [cluster.run_command(f"delete-range --tuple load-{tenant:06} --yes") for tenant in range(7, TENANT_COUNT, 100)]
    cluster.run_command(f"purge wait {receipts[-1]['purge_id']}")


def add_overlapping_deletes(cluster: Cluster) -> None:
    """Adds --delete-count range deletes of random runs of tenants, in which only the rows before --cutoff are hidden."""
    for _ in range(cluster.options.delete_count // 500):
        bounds = [sorted(random.sample(range(TENANT_COUNT), 2)) for _ in range(500)]
        suffix = random.getrandbits(30)
        lines = [json.dumps({"op": "delete_range", "start": f"\x02load-{low:06}\0{suffix}", "end": f"\x02load-{high:06}"}) for low, high in bounds]
        cluster.run_command(f"batch - --allow-large --cutoff {cluster.options.cutoff - suffix}", "\n".join(lines))


OPERATIONS: dict[str, Callable[[Cluster], object]] = {
    "fill": fill_shards,
    "idle": lambda _: None,
    "move": move_shard,
    "split": lambda cluster: cluster.run_command(f"shard split --tuple load-{TENANT_COUNT * 3 // 4:06}"),
    "merge": lambda cluster: cluster.run_command(f"shard merge {cluster.list_shards()[0]['id']}"),
    "erase": erase_tenants,
    "overlap": add_overlapping_deletes,
    "verify": lambda cluster: cluster.run_command("verify"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("endpoints", help="all nodes; a move needs six, started with --disable-balancing")
    parser.add_argument("steps", nargs="+", help=f"one of {', '.join(OPERATIONS)}, and optionally :SECONDS of load")
    parser.add_argument("--size-mib", type=int, default=5120)
    parser.add_argument("--rate", type=int, default=10_000, help="the load in rows per second")
    parser.add_argument("--delete-count", type=int, default=100_000)
    parser.add_argument("--cutoff", type=int, help="the timestamp of the overlapping deletes")
    cluster = Cluster(parser.parse_args())
    for step in cluster.options.steps:
        name, _, load_seconds = step.partition(":")
        cluster.measure(step, lambda name=name: OPERATIONS[name](cluster), float(load_seconds or 0))


if __name__ == "__main__":
    main()
