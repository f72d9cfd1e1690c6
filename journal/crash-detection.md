# Why a killed node is silent for 60 ms

## Problem

After SIGKILL of a leader, the longest write took 29 to 53 ms in virtual time, but 120 to 217 ms on processes, against a target of 100.
A trace of the client showed that the killed node's connections stayed open for 60 to 76 ms. The election and the retries then took 13 to 20 ms.

Linux destroys a process's address space before it closes its files. My first guess was that freeing a gigabyte takes that long. These are the
times from SIGKILL to the end of a pipe, in five runs of a small program on a busy virtual machine:

| The process has | ms |
|---|---|
| Nothing | 0.4 to 0.8 |
| 1 GiB in huge pages, as a node's heap is | 4 to 8 |
| 1 GiB in small pages | 67 to 84 |
| One idle context of `io_setup` | 61 to 91 |

So the cause is the context of the [asynchronous log writes](direct-log-writes.md). A node without huge pages also waits for its memory.

## Options

| Option | Result |
|---|---|
| A second process shares the address space, and ends after the node | The sockets close after 1 to 3 ms. At 80,000 rows/s, the longest write of three kills was 31, 41 and 44 ms. |
| `pwrite` and `fdatasync` on a thread | Not repeated: it took 13% more CPU at `light`, and 25% with one writer. |
| `io_uring` | Not built. Container runtimes commonly refuse it. |
| Suspect a leader after 50 ms without an append | Not built. Healthy machines of the fleet had round trips above 100 ms. |

The second process was built, and is [kept as a patch](../experiments/address-space-holder/README.md). It needs assembly, where the project is
pure Go. A log write can then outlive the node, so safety would rest on a second lock. And it gains nothing when both processes are killed together, as
systemd and the kernel's out-of-memory killer do, or when a machine fails. The target of 100 ms is therefore missed near saturation.
