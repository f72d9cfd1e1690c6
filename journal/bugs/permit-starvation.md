# Calls for an unavailable shard delayed those for healthy shards

State: fixed

A model tester of the server stopped one shard's quorum while 24 workers kept calling it. Purge previews, `purge list` and `seal list` of healthy shards took 15 to 30 s, or failed.

**Cause.** The [fix for abandoned version scans](version-scan-backlog.md) gave each user as few as four permits per method. A call kept its permit for the 10 s that it waited for a shard.

**Fix.** Calls share permits only if their spans begin in the same shard and end in the same shard. Checks of named purges, which also need the directory, have their own.
`ListPurges` and `GetPurge` release their permit while they wait for the receipts of all shards. The byte limit on waiting and running calls is unchanged.

Two alternatives were rejected without a trial. Without permits, one reader could fill the workers that check the sizes of purges. A permit that expires would
stop limiting calls exactly when the node is slow.

**Tests.** `TestCallsForAnUnavailableShardDelayNoOthers` and `TestCallsThatWaitForReceiptsHoldNoPermit`. In one run of the tester's case, the three commands took under 0.1 s.

**Cost.** A call with a span passes through the node's loop once more; speed was not measured. A user with many shards runs more calls at once, and can occupy
all 32 version scans of a node. Two calls with several spans share permits if their outer shards are equal, whatever lies between.
