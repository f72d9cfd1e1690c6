# Loads commit after a revocation of `read`, `range-delete` or `admin`

State: fixed

**Found by:** a model tester of the guards. Reading every call that release 0.5.0 lacks found the two siblings.

**How it showed:** A node paused with chunks of an undo. A revocation of `range-delete` or `read` succeeded, the node resumed, and 30 to 80 more rows committed.

**Cause:** Only the leader's check at the proposal is ordered against a revocation, and it asked for `write` alone. The receiving node checked
the rest, once. Likewise, only the receiving node checked the `admin` role of `RestoreSpan`, and `allow-large` of a change of retention.

**Fix:** Both nodes check `LoadRequest.NewEquivalentRequest`. The chunks of a live restore have `is_restore`, for which the leader requires `admin`.
The write of a change of retention carries `allow_large`, which the home shard's leader checks. A leader of an earlier release ignores both.

**Test:** `TestRevocationRefusesEveryAdmittedCall` in `internal/simulation` continues each changing call after a revocation, and without one.
`TestEveryLaterChangingMethodHasARevocationTest` fails for a new method that its table lacks.

**Cost:** The leader checks up to three permissions for each row in place of one; not measured.
