# An export lost its hold with its one endpoint

State: fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** The node in `--endpoints` crashed during a long export. Pages continued from other nodes, but the hold expired and the export failed
  for good. An import stopped at its next listing of receipts.
- **Cause.** Those calls used only the addresses in `--endpoints`.
- **Fix.** Both commands add the addresses of all nodes to their endpoints.
- **Test.** `TestExportAndImportOutlastTheirEndpoint`.
- **Cost.** None.
