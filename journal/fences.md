# Fences

Changes of holds, seals, roles, settings, node states and placement are idempotent, but do not commute. A paused node ran them after
their callers had gone and made later ones.

| Option | Verdict |
|---|---|
| Drop a call whose context has ended | Only for callers without a fence. The cancellation races with the request, and the pause can follow the check. |
| A request ID | Rejected: the later change is another call. |
| A version that the serving node reads | Rejected: the pause can precede the read. |
| The caller reads each object's version | Rejected: removed objects need versions too, and an abandoned change that commits first makes the later one fail. |
| The caller gets an increasing token | Chosen. |

A token is the sequence of a write of the directory. One record lists the token, object and request hash of the latest 2,048 changes, and
is written in the transaction of each change. A change that finds itself there has been applied. One that finds a higher token for its
object never will be, so its caller can safely take a new token. One below the dropped entries fails as expired.

Drains and transfers are state in memory. The process that executes one logs it first, and also keeps the highest token that it has
executed, because responses can overtake each other. Seals must work without the directory, so their token is a default cutoff, and the
shards compare it with their own timestamps.

## Cost

Each change takes one more call, and one or two more writes of the directory, of up to 40 KiB each. Drains and transfers wait while the
directory has no quorum. The requests, the peer messages and the directory have new fields. Latency was not measured.
