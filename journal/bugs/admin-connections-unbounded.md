# Idle connections of admin take a node above its memory

State: fixed

**Found by:** a model-labelled study of overload.

**How it showed:** 8,000 idle gRPC connections took a node with `--memory 256MiB` to 394 MiB, and its garbage collector used over two cores.

**Cause:** The user `admin` was exempt from the budget of connections, so that an operator can always connect.

**Fix:** Once the budget is full, that user is admitted only up to a quarter of it.

**Test:** `TestOneUserCannotTakeTheConnectionsOfOthers` in `internal/server/guard`.
