# Revocation

A revoked user purged through a restarting node, which served the roles on its disk until its first report. Writes that were paused
inside a node also committed after `role revoke` had returned, so a purge that followed missed them.

| Option | Result |
|---|---|
| Roles expire unless the directory renews them | Safety depends on a clock, and an outage of the directory stops all users. |
| Put the roles in every shard's log | Tolerates a dead node, but each change writes to every shard, and each apply checks spans. |
| Every node confirms, or the command fails and names it | Chosen. It costs two atomic additions for each request of a user. |

Four things are needed:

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

## Routes

Shard boundaries are keys. Clipping each route to the caller's spans was not enough: `GetRoutes` for one key still told whether that
key shared a shard with the caller, which finds a boundary by bisection. The request's span is now compared with the clipped route.
Rounding hidden boundaries outwards, so that the routes cover every key, was rejected: after a new grant, a too wide route with a
high generation would keep the right one out of the client's cache.
