# Removed seals use up their user's reserve

State: fixed

**Found by:** a model tester of the fixes for policies.

**How it showed:** One tenant's policies filled a shard's budget. Another tenant, and `admin`, each created and removed one seal about 900
times, and were then refused although they had none.

**Cause:** The [reserve](policies-block-other-tenants.md) counted every admitted write, until the shard fell below its limit.

**Fix:** The leader remembers each charged rule. Before a refusal, it refunds those that the applied state neither stores nor has prepared.
A refund at the admission of a removal was rejected: a removal with a stale fence would free the reserve and keep the rule.
The first version still charged each repetition of a stored seal, so a user with one seal was refused after about 900. A repetition now shares the first charge.

**Test:** `TestOneUsersPoliciesBlockNoOtherUser` in `internal/simulation`.

**Cost:** The leader keeps a copy of the charged spans, and looks up a user's rules whenever that reserve is exceeded; not measured.
