# The Python client refused an intermediate authority in `ca.crt`

State: fixed

**Found by:** a model tester of the clients' fixes.

**How it showed:** With only the issuing authority in `ca.crt`, `Client()` failed with "unable to get issuer certificate", while the nodes and commands connected.

**Cause:** The handshake that [checks the server's name](server-name-unchecked.md) used the defaults of the `ssl` module, which require a chain to a self-signed root.
Go and grpcio take any certificate of `ca.crt` as a trust anchor. It first broke `load_credentials`, and since 5c62cbc also `grpc.ssl_channel_credentials`.

**Fix:** That handshake sets `VERIFY_X509_PARTIAL_CHAIN`.

**Test:** `test_intermediate_authority_is_a_trust_anchor`. In the reproduction, both kinds of credentials connect to real nodes.

**Cost:** None.
