"""Times the restart of one node with a large log, or the rebuild of an emptied node of five under load."""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
APPLIED_ENTRIES, TABLE_BYTES = "store_replicas_applied_entries", "store_engine_table_bytes"


def wait_until(description, condition, timeout=120):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {timeout} s: {description}")
        time.sleep(0.05)


class Cluster:
    def __init__(self, options, directory):
        self.options, self.directory, self.servers = options, Path(directory), {}
        node_count = 1 if options.scenario == "restart" else 5
        self.addresses = [f"127.0.0.1:{options.base_port + index}" for index in range(node_count)]
        self.endpoints = ",".join(self.addresses)

    def start_node(self, index):
        command = [self.options.binary, "start", "--data-dir", self.directory / str(index), "--listen", self.addresses[index]]
        command += ["--join", self.endpoints, *self.options.flags.split()]
        if core_count := self.options.cores:
            command = ["taskset", "-c", f"{index * core_count}-{(index + 1) * core_count - 1}", *command]
        self.servers[index] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def kill_node(self, index):
        self.servers[index].kill()
        self.servers[index].wait()

    def make_command(self, arguments):
        return [self.options.binary, *arguments.split(), "--endpoints", self.endpoints]

    def run_command(self, arguments):
        return subprocess.run(self.make_command(arguments), capture_output=True, text=True, check=False)

    def start_load(self, flags):
        command = self.make_command(f"workload run -o json --skip-cpu --retention 100h --max-checked-rate 500 {flags}")
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def get_metric(self, index, name):
        try:
            text = HTTP_OPENER.open(f"http://{self.addresses[index]}/metrics", timeout=30).read().decode()
        except OSError:
            return 0
        match = re.search(rf"^tidemark_{name} (\S+)", text, re.MULTILINE)
        return float(match[1]) if match else 0

    def get_cpu_seconds(self, index):
        fields = Path(f"/proc/{self.servers[index].pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def create_shards(self, shard_count):
        for index in range(len(self.addresses)):
            self.start_node(index)
        wait_until("init succeeds", lambda: self.run_command(f"init --replicas {len(self.addresses)}").returncode == 0)
        wait_until("all nodes are ready", lambda: all(self.get_metric(index, "ready") for index in self.servers))
        self.start_load(f"--shards {shard_count} --rate 100 --duration 1s --skew 0").communicate()


def fill_log(cluster):
    template, directory = cluster.options.template, cluster.directory / "0"
    if template and template.exists():
        shutil.copytree(template, directory)
    else:
        cluster.create_shards(cluster.options.shards)
        seed = 10
        # Checkpoints may keep the log below that size.
        while seed < 35 and cluster.get_metric(0, "store_log_bytes") < cluster.options.size_mib << 20:
            seed += 1
            cluster.start_load(f"--rate 80000 --duration 4s --skew 0 --profile ingest --cross-shard-share 0 --seed {seed}").communicate()
        print(f"log of {cluster.get_metric(0, 'store_log_bytes') / 2**20:.0f} MiB")
        cluster.kill_node(0)
        if template:
            shutil.copytree(directory, template)
    subprocess.run(["sync", "-f", directory], check=True)
    if cluster.options.cold:
        for path in filter(Path.is_file, directory.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_restart(cluster):
    fill_log(cluster)
    start_time = end_time = time.monotonic()
    cluster.start_node(0)
    applied_count = longest_delay = 0
    # A request for metrics waits for the loop.
    while (request_time := time.monotonic()) < end_time + (1 if applied_count else 120):
        count = cluster.get_metric(0, APPLIED_ENTRIES)
        longest_delay = max(longest_delay, time.monotonic() - request_time)
        if count > applied_count + 1000:
            applied_count, end_time = count, time.monotonic()
        time.sleep(0.05)
    print(f"{applied_count:.0f} entries: restart {end_time - start_time:.2f} s,", end=" ")
    print(f"CPU {cluster.get_cpu_seconds(0):.1f} s, longest wait for the loop {longest_delay:.2f} s")


def describe_load(generator):
    report = json.loads(generator.communicate()[0])
    return " ".join(f"{name}={report[name]:.1f}" for name in ("write_p99_ms", "read_p99_ms", "error_count", "violation_count"))


def measure_rebuild(cluster):
    cluster.create_shards(24)
    seed = 10
    while cluster.get_metric(4, TABLE_BYTES) < cluster.options.size_mib << 20:
        seed += 1
        cluster.start_load(f"--duration 5s --skew 0 --profile ingest --rows-per-range-delete 0 --seed {seed}").communicate()
    time.sleep(8)  # The compactions finish.
    load_flags = f"--rate 19600 --duration {cluster.options.load_seconds}s"
    print("before:", describe_load(cluster.start_load(f"{load_flags} --warm-up 1s --seed 1")))
    cluster.kill_node(4)
    shutil.rmtree(cluster.directory / "4")
    cluster.start_node(4)
    time.sleep(2)
    print("four nodes:", describe_load(cluster.start_load(f"{load_flags} --seed 2")))
    wait_until("node 5 is declared destroyed", lambda: cluster.run_command("node declare-destroyed 5 --yes").returncode == 0)

    def get_sent_bytes():
        return sum(cluster.get_metric(index, "store_sent_snapshot_bytes") for index in range(4))

    initial_bytes = get_sent_bytes()
    wait_until("the rebuild starts", lambda: get_sent_bytes() > initial_bytes + (1 << 20))
    start_time, start_bytes, generator = time.monotonic(), get_sent_bytes(), cluster.start_load(f"{load_flags} --seed 3")
    wait_until("the rebuild ends", lambda: cluster.get_metric(4, "replicas") == cluster.get_metric(0, "replicas"))
    duration, megabytes = time.monotonic() - start_time, (get_sent_bytes() - start_bytes) / 1e6
    print(f"{megabytes:.0f} MB sent for {cluster.get_metric(4, TABLE_BYTES) / 1e6:.0f} MB of tables in {duration:.1f} s:", end=" ")
    print(f"{megabytes / duration:.0f} MB/s, receiver's CPU {cluster.get_cpu_seconds(4):.1f} s")
    print("during:", describe_load(generator))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["restart", "rebuild"])
    parser.add_argument("binary")
    parser.add_argument("--flags", default="", help="further flags of each node")
    parser.add_argument("--size-mib", type=int, default=1024, help="the size of the node's log, or of its tables")
    parser.add_argument("--shards", type=int, default=375, help="the replicas of the node that restarts")
    parser.add_argument("--cold", action="store_true", help="evict its files from the page cache first")
    parser.add_argument("--load-seconds", type=int, default=3, help="the duration of each latency sample")
    parser.add_argument("--cores", type=int, default=0, help="the exclusive cores of each node")
    parser.add_argument("--base-port", type=int, default=16200)
    parser.add_argument("--parent-directory", help="where the data directories are created")
    parser.add_argument("--template", type=Path, help="keeps the log for later restarts; remove the node's witness before each")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.parent_directory) as directory:
        cluster = Cluster(options, directory)
        try:
            {"restart": measure_restart, "rebuild": measure_rebuild}[options.scenario](cluster)
        finally:
            for index in cluster.servers:
                cluster.kill_node(index)


if __name__ == "__main__":
    main()
