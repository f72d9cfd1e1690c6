# Two refused drains left the node draining

State: fixed

A model tester of the operator's tools overlapped two `node drain` commands while two nodes were paused. Both were refused, and the node
led nothing until it restarted.

**Cause.** A drain sets its flag during the check of the quorums. The second saved that as the earlier state, and restored it.

**Fix.** A refusal restores the state of the last accepted drain or cancellation. A drain that a [fenced](../fences.md) cancellation has
overtaken during its check changes nothing.

**Test.** `TestOverlappingRefusedDrainsChangeNothing`.

**Cost.** None.
