"""Fills a pre-split cluster of the old release, upgrades it, and prints its shards and latencies under a steady load."""

import argparse
import subprocess
import time

from measure import TENANT_COUNT, Cluster, fill_shards


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary")
    parser.add_argument("binary")
    parser.add_argument("directory")
    parser.add_argument("--node-count", type=int, default=7)
    parser.add_argument("--shards-per-node", type=int, default=75)
    parser.add_argument("--size-mib", type=int, default=500)
    parser.add_argument("--rate", type=int, default=2000, help="the load in rows per second")
    parser.add_argument("--base-port", type=int, default=7420)
    parser.add_argument("--period", type=int, default=30, help="the seconds of load for each line")
    parser.add_argument("--period-count", type=int, default=40)
    options = parser.parse_args()
    options.endpoints = ",".join(f"127.0.0.1:{options.base_port + index}" for index in range(options.node_count))
    new_binary, options.binary, cluster = options.binary, options.old_binary, Cluster(options)

    def run_local(arguments: str) -> None:
        subprocess.run([options.binary, "local", *arguments.split(), "--dir", options.directory], check=True, stdout=subprocess.DEVNULL)

    run_local(f"start --nodes {options.node_count} --base-port {options.base_port} --memory {options.node_count * 512}MiB")
    try:
        shard_count = options.shards_per_node * options.node_count
        keys = [f"load-{index * TENANT_COUNT // shard_count:06}" for index in range(1, shard_count)]
        cluster.run_command("shard pre-split - --tuple", "\n".join(keys))
        fill_shards(cluster)
        run_local("stop")
        options.binary = new_binary
        run_local("start")
        for _ in range(3):
            cluster.measure("before", lambda: time.sleep(options.period), options.period)
        cluster.run_command("upgrade finalize --yes")
        for index in range(options.period_count):
            cluster.measure(f"period {index}", lambda: time.sleep(options.period), options.period)
        print(cluster.run_command("verify"))
    finally:
        run_local("stop")


if __name__ == "__main__":
    main()
