# Bad Python arguments raised foreign errors

State: fixed

**Found** by a model tester of the clients. Some raised `OverflowError`, `struct.error`, `UnicodeEncodeError` or `TypeError`, and a key
above 17 MiB was resent until the timeout.

**Cause.** The encoders were not guarded, and only a batch had its size checked.

**Fix.** The encoding errors are converted, and the size of every request is checked before it is sent.

**Test.** `test_bad_argument_raises_invalid_argument`.

**Cost.** None.
