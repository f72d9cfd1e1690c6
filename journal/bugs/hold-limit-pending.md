# A hold that was refused at the size limit stayed pending

State: fixed

A model tester of deletion filled the holds to 256 KiB. The last one was refused but stayed pending, and stopped the erasure of purges outside every hold.

**Cause.** The pending record fitted the limit, but activation adds its timestamp.

**Fix.** A new hold is refused, before anything is stored, unless the policy fits with every field at the largest size that the cluster's own updates
can give it. A hold that an earlier release left pending must be released.

**Test.** `TestHoldThatIsRefusedAtTheSizeLimitIsNotStored`.

**Cost.** A few bytes of the limit for each expiring hold.
