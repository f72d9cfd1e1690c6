# Revocation

A revoked user purged through a restarting node, which served the roles on its disk until its first report. Writes that were paused
inside a node also committed after `role revoke` had returned, so a purge that followed missed them.

| Option | Result |
|---|---|
| Roles expire unless the directory renews them | Safety depends on a clock, and an outage of the directory stops all users. |
| Put the roles in every shard's log | Tolerates a dead node, but each change writes to every shard, and each apply checks spans. |
| Every node confirms, or the command fails and names it | Chosen first, and [replaced](#shards-log-the-version). It costs two atomic additions for each request of a user. |

That design needed four things:

1. A process serves no user until it has read the roles through a write of the directory. A report is not enough, because a deposed
   leader answers reports. Syncing the cache file before confirming is not enough either, because the disk may be an old copy.
2. A node confirms only after it has answered the requests that earlier roles admitted.
3. The node that receives a forwarded request checks the user again. The sender may have answered "unknown" or crashed, while its
   message is still in the network.
4. After all nodes have confirmed, every shard is read through its leader until its earlier cross-shard writes are decided. A write
   that was answered "unknown" can otherwise still commit under the next leader.

The price: with a dead node, a removal cannot succeed until that node returns or is declared destroyed. A dead
node cannot be told from a paused one. The change applies on every other node meanwhile.

A wrong guess: a decommissioned node could be skipped, because the nodes that it forwards to check the user again. They do not for
cutoffs or claims of purge names, and a random seed found a cutoff served to a revoked user. Such a node now refuses users, and is
skipped only once it has reported that it knows of its removal.

Two later features lacked point 3, and a delayed message of each took effect after the revocation in a scripted simulation. A forwarded
change of seals now carries its user. The release of a hold is a conditional write of the GC policy, so a revocation changes the
policy's version instead. The creation of a hold deletes nothing, and may still finish.

## Shards log the version

One dead node failed every revocation, and a separated one [kept serving historical reads](bugs/stale-roles-without-directory.md). Among 1,000 machines, one is nearly always down.

A revocation now succeeds once every shard has logged the version of the roles, and has decided its earlier cross-shard writes. Any one shard's
quorum then proves that a node's copy is old. Points 1 and 3 remain. Points 2 and 4 became that one visit.

- A leader checks a write as it adds it to the batch, against the highest version that it has proposed or logged. The applied one would miss a write
  behind an unapplied entry. A deferred write is checked again.
- A read is checked after it has run, so a pause between the check and the read shows no later row.
- A leader answers a retry from its stored results, without an entry. For a user it now confirms a read index first.
- A cutoff must not wait for an election, so it takes the version from the voters' reports. A flag in the entry's header lets a voter report one that it has not applied.
- The leader's node fetches the roles before it proposes the entry. Otherwise each revocation would interrupt every user.
- The fence of a hold's release has the version of the roles, so a revocation no longer rewrites the GC policy.

| Option for a grant | Verdict |
|---|---|
| Log it in every shard | Rejected: each of thousands of grants would take as long as a revocation below. Old roles can only deny what it permits. |
| Announce it to every node, as before | Rejected: a silent node adds 1 s to each, and every node reads the directory for each. |
| Read the directory before a denial | Chosen. A node runs one such read at a time, and requests do not wait for a directory that is known to be silent. |

Measured with five local nodes and 10,000 empty shards, on a busy machine:

| Command | Time |
|---|---|
| `role unassign` | 470, 349 and 374 ms |
| `role wait` afterwards | 131, 184 and 200 ms |
| `purge settings --max-size` | 395, 324 and 363 ms |
| 3,025 `role grant` commands in a row, until the roles reached their 256 KiB | 63 ms each on average |

That extrapolates to 4 s for a revocation at 100,000 shards. Clusters of one and of three local nodes with that many did not become ready within 100 and 200 s.

What it costs: a user's read at a timestamp, and its purge, make one more round trip through the leader; that was not measured. A node that no quorum
vouches for still answers route probes and diagnostics, because outages need them. The simulation found the probes, and now exempts them.
A revocation cannot wait for an administration call on a node that may be dead, so the directory compares the version of the roles when it accepts
the call. The first version did that only for calls with a fence, so a split, pre-split, `upgrade finalize` or `recover finish` could begin after the revocation.

## Held rows

A legal hold let every reader see purged rows for as long as it lasted. The permission `read-held` applies below the GC threshold that the shard
would have without holds. That is replicated state, so no clock decides it.

An export must outlast the history under its own hold. The first idea was to exempt any timestamp that was within the history when the hold
was created. A user could then have kept access to the last four hours of purges by renewing it. Each shard instead records when it first logged the hold, and
`export` takes its timestamp after that.

## Routes

Shard boundaries are keys. Clipping each route to the caller's spans was not enough: `GetRoutes` for one key still told whether that
key shared a shard with the caller, which finds a boundary by bisection. The request's span is now compared with the clipped route.
Rounding hidden boundaries outwards, so that the routes cover every key, was rejected: after a new grant, a too wide route with a
high generation would keep the right one out of the client's cache.
