# Commands fixed their cutoff after dialling

State: fixed

**Found** by a model tester of related call paths. With one paused endpoint, `delete-range` and `batch` removed messages that were sent a
second after they began.

**Cause.** The limit began after the comparison of the endpoints' clusters, which waits a second for a silent one. The Go client also left
out its first handshake, and `--written-before` read the clock after dialling.

**Fix.** The limit starts with the command, or at the end of the input of `batch`. The command asks the first three endpoints that answer,
and compares the clusters afterwards. `--dry-run` starts the limit at the first answer. The Go client counts from the call, and
`--written-before` from the start of the command.

**Test.** `TestCutoffTimeoutOfACommandIncludesConnecting`, `TestSilentEndpointsCostNoCutoffTimeout` and
`TestCutoffTimeoutIncludesTheFirstHandshake`.

**Cost.** The handshakes count, so a distant caller may need `--cutoff-timeout`. A command whose only endpoint is cut off from its peers
exits with code 8.
