# Clients follow a cluster's successor

## Problem

A recovery founds a cluster with a new ID, and nodes refuse the calls of any other cluster. Every application would have to restart.
But a client cannot simply retry on the successor, which may lack its predecessor's last entries:

| State | What a retry could do |
|---|---|
| A request ID | Apply a write whose earlier refusal, or a later purge of whose rows, was given up |
| A default cutoff or a fence | Cover other writes than at its time, since a partitioned remainder can issue timestamps above the successor's |
| A scan's timestamp | Join the pages of two histories |
| The highest received timestamp | Have every write refused, if the successor never issued it |
| Cached routes | Hide the successor's, whose terms and generations can be lower |

## Options

| Option | Result |
|---|---|
| Replace the cluster ID and clear the caches | An operation between two of its requests would carry its cutoff or timestamp across. |
| A new inner client for each cluster | Correct, but each public method needs a forwarding copy. |
| **Bind each operation and connection to one cluster** | Chosen. The binding holds the state above, and ends with an error. A put pays one atomic load until the first switch. |

Only a refusal by another cluster starts a search, so a healthy client sends nothing more. `GetRoutes` lists a cluster's predecessors, and one function
(`SelectLatest`, and `select_latest` in Python) orders the answers. Before a switch, the client asks its other addresses, so that it stops instead of
choosing between two successors.

An open write fails as an unknown outcome even if its last answer was a refusal, because the successor may lack the record of that refusal.
The error omits the cutoff, which callers otherwise pass to the next attempt.

A command line is one operation: `export` and `import` pass timestamps between many calls. It therefore starts on the latest successor, and never switches.

## Limits

- A client that reaches only a partitioned remainder of the predecessor sees no refusal, and stays there.
- A timestamp that the application passes is not distinguishable from a deliberate historical read. `BindContext` covers that in Go.
