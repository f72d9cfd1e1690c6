# Keeping Python and TypeScript clients spread over the nodes

These clients send every call to one node, which forwards it. They left a node after a failure and never returned. A rolling restart in the order
of the endpoints therefore pushed all of them ahead of it, and ended with every client on one node. The Python client also began with whichever endpoint answered first.

| Option | Verdict |
|---|---|
| Another endpoint for each call | Rejected without a run. It divides each client's batches and streams by the number of endpoints, and every client would meet each paused node. |
| A random endpoint after a failure | Rejected by calculation. The node that restarts last still ends with no client, and the first with the most. |
| Try the first endpoint again with a real call | Rejected. While that node is paused, a call would wait 4 s at each try. |
| **Probe a random home endpoint beside the calls, at most every 5 s** | Chosen. The probe is the `GetRoutes` that the clients already use. An isolated node, or one of another cluster, fails it. |

With 20 Python clients on five nodes, the shares of the calls were 10, 30, 25, 25 and 10% before a rolling restart, and 16, 30, 25, 25 and 4% in the 3 s after the last node's own sample.

A success used to set the preferred endpoint. With threads, a call that was still in flight on the substitute would have undone the return, so only a call that changed its endpoint does so now.
During an outage the next endpoint still gets all of the failed node's clients.

No answer depends on the choice: a change of endpoints was always possible between any two calls. Each client has a test of the return.
