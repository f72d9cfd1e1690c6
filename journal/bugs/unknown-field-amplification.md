# Unknown protobuf fields bypassed the write limits

State: fixed

A model tester of the server's guards put 16 MiB of an unknown field into the ID of a write to 40 shards. It was logged for every participant, and nodes reached
three times their `--memory`.

**Cause.** The decoders keep unknown fields, and the limits count only keys and values.

**Fix.** A node discards them at every depth. Refusing them would break newer clients. Data requests have a function without reflection, which the test compares
with their descriptors. The same write peaks at 88 MiB.

**Tests.** `TestEveryMethodDiscardsUnknownFields` and `TestAdmittedWriteHasNoUnknownFields`.

**Cost.** One store per operation; not measured.
