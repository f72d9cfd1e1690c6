# A limit of 1,024 open files ends the cluster

State: fixed

**Found by:** a model tester who tried the open leads.

**How it showed:** With 400 shards, nodes refused every client from about 700 tables on, and exited at about 1,000, also after each restart.

**Cause:** The table cache kept up to 4,096 files open, whatever the limit was.

**Fix:** The cache gets a sixth of the limit, which is half of what clients cannot take. A node refuses to start below 256, with a message
that names the limit.

**Test:** `TestOpenTablesStayWithinTheirBudget` in `internal/store`, and `TestOpenTablesFitBesideTheClientsDescriptors` in
`internal/server`.

**Cost:** Below a limit of 24,576, reads may reopen tables more often; not measured.
