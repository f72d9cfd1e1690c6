# Cancelling a recovery

## The problem

The first `recover cancel` unfroze every node unless one that answered had the plan. On real processes, with three survivors of five:

1. Node 1 stored the plan and was killed.
2. `recover cancel`, which the command's error suggests, unfroze nodes 2 and 3. They lost their freeze tokens.
3. Node 1 returned in the successor. Neither cluster had a quorum, and `recover` refused both for good.

A cancellation that overlapped a delivery had the same effect in the protocol model, because it ignored the answers to its requests.

## Options

| Option | Verdict |
|---|---|
| Refuse while any node is missing | A node is missing in almost every recovery. |
| Let an unfrozen node accept the plan | It may have acknowledged writes since its report. |
| Each frozen node records the runs that may plan with it, and the first member of each | Chosen. Only that member must answer. |

A run freezes its first member before the others, and delivers the plan to it first. A cancellation visits the nodes in the same order,
stops at the first that refuses, and names the last run that it has seen. `--destroyed-nodes` covers a first member that never returns.

`TestCancellationNeverDividesTheLastQuorum` interleaves two runs and two cancellations, with crashes and unreachable nodes:

| Rule removed | First failing seed |
|---|---|
| The first member must answer | 7 |
| Stop at a node that is in the successor | 85 |
| A node refuses unless the request names its last run | 1,025 |

## Wrong guess

Four attempts in 400 ms were meant to cover a node's restart. Once the first member was called again right after its freeze, several
recoveries on a busy machine reported it as missing: one restart took 407 ms. A repeated survey could likewise have excluded a healthy
node. The command now retries until `--timeout` while the port is open, which it is throughout a restart.
