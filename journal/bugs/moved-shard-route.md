# The Go client lost a shard whose replicas had all moved

State: fixed

**Found** by a model tester of replication. Calls failed on a healthy cluster until the periodic refresh, 57 s later.

**Cause.** The old nodes answered `WRONG_SHARD` without a route, and the client refreshed its routes only if they were silent.

**Fix.** That answer requests a refresh too. A route in the error would not suffice, because the client may lack the addresses of the new
nodes.

**Test.** `TestRoutesAreRefreshedWhenNoKnownNodeHasTheShard`.

**Cost.** More `GetRoutes` calls after moves, under the existing backoff; not measured.
