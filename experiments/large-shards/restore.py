"""Restores one backup into new local clusters of each binary, and prints the time, the CPU time and the bytes written."""

import argparse
import hashlib
import json
import re
import shutil
import subprocess
import time
from pathlib import Path

from measure import Cluster, fill_shards


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the repository, which the first binary writes unless it exists")
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--node-count", type=int, default=5)
    parser.add_argument("--size-mib", type=int, default=2048)
    parser.add_argument("--base-port", type=int, default=7420)
    parser.add_argument("--compare", action="store_true", help="print a hash of the restored rows, and verify the replicas")
    options = parser.parse_args()
    options.endpoints = ",".join(f"127.0.0.1:{options.base_port + index}" for index in range(options.node_count))
    cluster, nodes, backup = Cluster(options), options.directory / "nodes", options.directory / "backup.json"
    url = f"file://{options.directory.resolve()}/repository"

    def start_cluster(binary: str) -> None:
        options.binary = binary
        flags = f"--nodes {options.node_count} --base-port {options.base_port} --memory {options.node_count * 4}GiB --backup-rate 10GiB"
        subprocess.run([binary, "local", "start", "--dir", nodes, *flags.split()], check=True, stdout=subprocess.DEVNULL)

    def stop_cluster() -> None:
        subprocess.run([options.binary, "local", "stop", "--dir", nodes], check=True, stdout=subprocess.DEVNULL)
        shutil.rmtree(nodes)

    def sum_costs() -> tuple[float, int]:
        process_ids = subprocess.run(["pgrep", "-f", f"{nodes.resolve()}/node-"], stdout=subprocess.PIPE, text=True, check=True).stdout.split()
        counters = [Path(f"/proc/{process_id}/io").read_text().split() for process_id in process_ids]
        return cluster.sum_metrics("process_cpu_seconds_total")[0], sum(int(fields[fields.index("write_bytes:") + 1]) for fields in counters)

    if not backup.exists():
        (options.directory / "repository").mkdir(parents=True)
        start_cluster(options.binaries[0])
        try:
            cluster.run_command("shard pre-split - --tuple", "\n".join(f"load-{index:06}" for index in range(250, 1000, 250)))
            fill_shards(cluster)
            backup.write_text(json.dumps(cluster.run_command(f"backup create {url}")))
        finally:
            stop_cluster()
    status = json.loads(backup.read_text())
    row_gigabytes, timestamp = int(status["base_row_bytes"]) / 1e9, re.findall(r'"end_timestamp": "(.*?)"', backup.read_text())[-1]
    for binary in options.binaries:
        start_cluster(binary)
        try:
            (first_cpu, first_bytes), start_time = sum_costs(), time.monotonic()
            cluster.run_command(f"backup restore {url} --drill --yes --at {timestamp}")
            duration = time.monotonic() - start_time
            cpu, written_bytes = sum_costs()
            stored_bytes = sum(shard["stored_bytes"] for shard in cluster.list_shards())
            print(f"{binary}: {row_gigabytes:.2f} GB in {duration:.1f} s, {row_gigabytes * 1000 / duration / options.node_count:.0f} MB/s per node, "
                  f"{(cpu - first_cpu) / row_gigabytes:.1f} CPU s per GB, {(written_bytes - first_bytes) / 1e9 / row_gigabytes:.2f} GB written per GB, "
                  f"{stored_bytes / 1e9:.2f} GB stored, {cluster.sum_metrics('backup_restored_table_count')[0]:.0f} tables shipped", flush=True)
            if options.compare:
                scan = subprocess.Popen([binary, "scan", "--all", "--hex", "--endpoints", options.endpoints], stdout=subprocess.PIPE)
                print(hashlib.sha256(scan.communicate()[0]).hexdigest(), scan.wait(), cluster.run_command("verify"))
        finally:
            stop_cluster()


if __name__ == "__main__":
    main()
