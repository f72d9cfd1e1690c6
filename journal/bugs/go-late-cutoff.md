# A large Go batch got a late cutoff

State: fixed

**Found** by a model tester of the clients. A range delete beside 750,000 point deletes removed messages that were sent 550 ms after `Write`
began.

**Cause.** The limit started after the batch was validated and encoded.

**Fix.** It starts in the first line of each call. The cutoff is requested before the encoding, since such a batch would otherwise always
time out.

**Test.** `TestCutoffIsRequestedBeforeTheBatchIsValidated`.

**Cost.** An invalid batch can cost one needless `GetTimestamp`.
