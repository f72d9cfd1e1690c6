# Required fences and claims

## Problem

Three bugs had proofs that no node can answer an old form of request correctly: [a change without a fence](bugs/unfenced-sealed-purge.md), [a named purge in one
request](bugs/old-client-loses-cutoff.md), and [the rerun of a batch of 0.1.0](bugs/old-name-keeps-value-hash.md). Each proof assumed that the request must be served. That was the wrong guess:
a refusal stops a job visibly, and a wrong answer removes rows silently.

## Options

| Option | Result |
|---|---|
| The node fixes the missing fence, at most the ID's timestamp | Built and removed. It failed without an ID, with a clock that was ahead, and for every change of the directory. |
| The node keeps the claim after a refusal | Built and removed. All 81 runs after a reported refusal left a row that they had to remove. |
| Refuse the forms | Chosen. It deletes the substitute fences, and the node's own cutoff for a name. |
| Also require a separate claim before a purge with a seal | Rejected. That purge keeps no cutoff, so one request is safe, and the rule would stop the offboarding jobs of `0e3393e`. |
| Refuse `keeps_claim` whenever the name is free | Rejected on paper. A concurrent run whose precondition fails frees the name of a run that has claimed it. Nodes refuse it only if the name has no row at all. |
| A new method for claims, which old nodes lack | Rejected. It protects one field, while `api_version` protects every later one. |

## Effect

On five local nodes, the command line of `0e3393e` still ran plain, named and sealed purges, and created a hold. That of `128b67c` ran only the plain purge.
A current client sends the same requests as before.

The Go client checks the version on every connection. Python and the Node.js example check the endpoints that answer when they connect, so they rely on a cluster having one release.
