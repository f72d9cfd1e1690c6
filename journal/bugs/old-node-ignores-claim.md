# An old node ran a purge that its client had only claimed

State: fixed

**Found by:** a model, by reading.

**How it showed:** The Python client of `0e3393e` sent `claims_only` to five nodes of `128b67c`, and the responses were dropped. It raised `UnavailableError`, which promises that nothing was removed, and the row was gone.

**Cause:** Protobuf ignores unknown fields, so the claim was an ordinary named purge to that node.

**Fix:** Nodes report an [API version](../required-fences-and-claims.md), and clients refuse a lower one than their own.

**Tests:** `TestDialRefusesANodeThatWouldIgnoreAClaim`, and its counterparts in Python and Node.js.
