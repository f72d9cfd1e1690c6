# A zero timestamp dropped its precondition

State: fixed

**Found** by a model tester of the clients. `RequireTimestamp(key, 0)` followed by `RequireNotPurged` recreated a purged message.

**Cause.** Zero means "unset" on the wire, and the request was valid through its other condition.

**Fix.** The batch records the mistake, and `Write` refuses it. The timestamps of `RequireNotPurged` stay unchecked: a `committedAfter` or
`version` that is too small matches more purges, so the write fails instead of applying.

**Test.** `TestZeroTimestampIsRefusedBesideRequireNotPurged`.

**Cost.** None.
