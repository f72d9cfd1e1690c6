# The erasure of one person left messages whose author entries were gone

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** A tenant had a policy, and a channel's author entries and messages lay in different shards. The manual's script reported `erased`, and 19 of Bob's
messages were readable. By reading, the same followed a divided batch that was abandoned after its first part, which had the author entries, and
`purge undo` of the policy could return his messages.

**Cause:** The script trusted two levels of index rows, which other deletions can remove before the rows that they lead to. Each shard enforces a policy at its own time.

**Fix:** It exports every version of the tenant, decodes each key as a tuple, and selects those whose user is the person. Author entries only add the keys
that the cluster no longer has, and come last in the file. Channel entries only carry the seal. An export starts at the highest GC threshold of its span,
so the script also exports the tenant's part of each hold. With TLS it sees only the holds that lie wholly within its user's spans.

| Rejected | Because |
|---|---|
| Reading only his channels | It still trusts the channel entries, which a tenant's export lacks and an earlier run removes. |
| Matching a key's last bytes | The encoding of user 5383 ends with that of user 7. |
| Decoded keys in the export, for `jq` | `jq` 1.6 rounds IDs above 2^53, and released commands lack the field. |

**Test:** `TestProcedureErasesAPersonWhoseEntriesAreGone` in `internal/cli`. `TestProcedureErasesAPersonFromAHeldChannel` fails without the holds' exports,
and `TestProcedureErasesAPersonsDeletedKeys` without the author entries' keys or their order.

**Cost:** The script needs the Python client in place of `jq`, and access to the whole tenant. Its time grows with the tenant, whose erasures its hold delays meanwhile.
For a million rows, of which 50,000 were Bob's in 20 channels, three runs took 7.5 to 9.1 s instead of 3.5 to 3.6 s, and listed the same keys. Three nodes with TLS shared its four cores.
