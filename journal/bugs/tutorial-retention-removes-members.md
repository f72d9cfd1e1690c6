# The tutorial's retention policy removes the members of other channels

State: fixed

**Found by:** a model tester of the manual.

**How it showed:** With the tutorial's two policies, a second channel lost its members, and the first its flag `archived`.

**Cause:** The policy covered the tenant, and exempted only one channel's members.

**Fix:** The tutorial's policy covers only the messages. The data model keeps members, flags and counters outside `(tenant)`, for a policy on a whole
tenant.

**Test:** `TestTutorialPolicyRemovesOnlyMessages` in `internal/cli`.

**Cost:** None.
