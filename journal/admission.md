# Admission by class, delay and tenant

## Problem

A node's queues and budgets were first come, first served, and knew neither a request's tenant nor its deadline.
