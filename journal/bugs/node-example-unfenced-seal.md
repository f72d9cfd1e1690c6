# The Node.js example sent a purge with a seal without a fence

State: fixed

A model tester found it by reading: the docs say that the clients always send a fence. Without one, a purge that was delayed on a paused
node could seal and purge a span after a later `seal remove`.

**Cause.** Fences were added to the Go and Python clients only.

**Fix.** The example gets a default cutoff of the spans as its fence, keeps it for every attempt, and replaces it after `STALE_FENCE`.

**Test.** "a purge with a seal has a fence that a later removal of the seal makes stale", in `clients/typescript/tests`.

**Cost.** One more call for each purge with a seal. Latency was not measured.
