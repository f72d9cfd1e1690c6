#!/usr/bin/env python3
"""Copies the standard input, or one connection to --listen, to the standard output and to each --to."""

import argparse
import os
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

# The last machine has no part in the earlier phases, so it connects while the others still run them.
CONNECT_TIMEOUT_SECONDS = 3600
CHUNK_BYTES = 1 << 20


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def connect_with_retries(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--listen", type=parse_address, metavar="HOST:PORT")
    parser.add_argument("--to", type=parse_address, action="append", default=[], metavar="HOST:PORT")
    options = parser.parse_args()
    source = socket.create_server(options.listen).accept()[0] if options.listen else sys.stdin
    writers = [sys.stdout.buffer.write, *(connect_with_retries(address).sendall for address in options.to)]
    # Each writer has an unbounded queue, so that a stall of one machine does not stop the others.
    executors = [ThreadPoolExecutor(max_workers=1) for _ in writers]
    futures = []
    while chunk := os.read(source.fileno(), CHUNK_BYTES):
        futures += [executor.submit(write, chunk) for executor, write in zip(executors, writers, strict=True)]
    for future in futures:
        future.result()


if __name__ == "__main__":
    main()
