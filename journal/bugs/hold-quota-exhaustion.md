# One tenant's holds blocked every export and legal hold

State: fixed

A model tester of the server's guards created 17 expiring holds with bounds of 8 KiB, as a user with only `read`. No export could start for six hours. Seven
legal holds of another tenant then blocked all further holds, also those of `admin`.

**Cause.** All holds share one setting of 256 KiB, which had no quota. Legal holds also counted against the limit of expiring ones.

**Fix.** A tenant's holds take at most as much as remains free, and a reader's a quarter of that. The last 32 KiB are for administrators. A fixed quota would be
too small for one compliance service, or too large for many tenants. About ten tenants that all exhaust their quotas can still fill the tenants' part.

**Test.** `TestHoldsOfOneTenantBlockNoOther`.

**Cost.** A user without the role `admin` has at most 112 KiB of holds instead of 256. Existing holds stay, and can be renewed.
