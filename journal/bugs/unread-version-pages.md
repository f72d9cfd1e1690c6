# Unread responses outside KeyValue had no budget

State: fixed

A model tester of the server's guards started 1,500 `ScanVersions` calls and read none. The node grew by 1 MiB per call, to five times its `--memory`.

**Cause.** Only `KeyValue` charged its responses.

**Fix.** Every method charges them. A read's response may be refused; that of a change may not, because the refusal would say that nothing was applied.
A monitor or administrator without unread responses always gets the next one. The same load peaks at 93 MiB.

**Test.** `TestEveryMethodChargesItsUnreadResponses`.

**Cost.** These reads can return `OVERLOADED`.
