# A route refresh deadlocked the Go client

State: fixed

**Found** by a model tester of the clients. During an outage no call returned, and `Close` hung.

**Cause.** A sweep took the route lock under a connection's lock, and a refresh took them in the other order.

**Fix.** The one field that the refresh needs is atomic.

**Test.** `TestRouteRefreshDoesNotWaitForAConnectionMutex`.

**Cost.** None.
