# Removing a purge's temporary seal unseals a tenant that was offboarded meanwhile

State: fixed

**Found by:** the project's own review, as a limit of the seal that [excludes edits during a purge](edit-survives-purge.md).

**How it showed:** In a simulated cluster, a span was sealed, a part of it was purged with a seal, and the first seal was removed. A put in
that part then succeeded.

**Cause:** A removal did not say which seal it meant, and unsealed every key of its span, as the manual promised.

**Why no default is right:** Take three calls in turn: `CreateSeal` of a span, a purge with a seal of all or a part of it, and `RemoveSeal` of the span.

1. A retention job sends the first and the third, and an offboarding the second. The purged keys must stay sealed.
2. An operator freezes a tenant, empties it or one of its channels, and reopens it. The purged keys must be unsealed.

The cluster can receive the same bytes at the same times in both runs. Request IDs do not link the calls: each seal call has a random client ID.
Both runs can use one user or none, one client object, or one process for each command. So the cluster and the clients answer both alike, and each answer is wrong in one:

| Default | Fails |
|---|---|
| The removal unseals every key (until format version 5) | Run 1 |
| Seals nest, are counted, or a purge's seal outlasts a removal of a temporary one | Run 2: an acknowledged removal leaves keys sealed, against the promise of every release with seals |
| The removal is refused | Both: the job's span, or the reopened tenant, stays sealed |
| The purge waits for the removal, or is refused | Run 2, whose removal follows the purge |

Only a new argument can tell the runs apart, and that helps no program that lacks it.

**Attempt, removed:** Commit 71f943c gave a seal an optional owner, and a removal with that owner ended it alone. That worked for callers that
opted in, but the calls above failed as before, so it was a feature and no fix. It cost a field in requests and log entries, `--owner`, two Go methods,
a Python argument, a second set of seals to check for each put, `owned_seals` in checkpoints, and a limit of 1,024 for each shard.
`seal list` did not show owners. No release stored one.

Rejected on paper: removing only the seals with the timestamp that `CreateSeal` returned. That is a new argument too, a creation overwrites the
timestamps of earlier seals, and two temporary seals that overlap would still end each other.

**Fix:** [Every seal has a name](../seals.md#names), and a removal must give one or ask for all. The argument above had called the bug unfixable, because it took a
refusal to be as bad as a wrong answer. A refused removal leaves keys sealed and says so, and its caller needs one more argument.

**Tests:** `TestTenantThatIsOffboardedDuringAnotherPurgeStaysSealed` in `internal/simulation`, and `TestSealRemovalEndsOnlyTheNamedSeal` in `internal/cli`.
