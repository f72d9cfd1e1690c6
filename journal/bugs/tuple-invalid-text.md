# A quoted tuple element merged keys that are not UTF-8

State: fixed

- **Found by** a model tester of the clients, and a model tester of the operator's tools.
- **Symptom.** In a Latin-1 script, the quoted tenants müller and möller became one key, so a purge of one removed the other's rows.
- **Cause.** `strconv.Unquote` replaces each invalid byte with U+FFFD, without an error.
- **Fix.** `tuple.ParseKey` refuses such an element, and names the escape.
- **Test.** `TestParseKeyNeverReplacesBytes`.
- **Cost.** None.
