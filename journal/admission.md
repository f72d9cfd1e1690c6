# Admission by class, delay and tenant

## Problem

A node's queues and budgets were first come, first served, and knew neither a request's tenant nor its deadline.

## Questions for separate machines

1. Does the fivefold burst meet a closed window, when round trips of 2 to 4 ms and stolen time make its median latency as long as the target?
2. What happens beyond the capacity, when each node has its own cores?
