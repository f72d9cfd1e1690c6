# The Node.js example decoded string keys as base64

State: fixed

**Found** by a model tester of related call paths. A purge of `["acme", "beta")` removed other tenants, and kept its own.

**Cause.** The generated types accept strings for bytes, which the encoder decodes as base64.

**Fix.** The types and a check at run time accept only `Uint8Array`. `write` also copies its batch, since it encodes it only after the
cutoff has arrived.

**Test.** "strings are refused as keys, bounds and values" and "a write is not affected by later changes of its buffers or its batch", in `clients/typescript/tests`.

**Cost.** One copy of each batch; not measured.
