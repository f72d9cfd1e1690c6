# The clients accepted a server that was no node

State: fixed

**Found** by a model tester of the clients. A server with a user's certificate that also named the host acknowledged the puts of the Go and
Python clients.

**Cause.** Only the command line checked the common name.

**Fix.** The Go client adds the check to the caller's TLS configuration, and the Node.js example has it in its `tls` option. grpcio has no
such hook, and overriding the target name ignores the common name of a certificate with alternative names. A separate handshake alone would
leave a gap before gRPC's own. So Python checks the certificate in a separate handshake, and its channel trusts only the certificates that
passed. It checks again after a failed connection, which finds a renewed certificate. Credentials that `load_credentials` did not make stayed
unchecked at first. Now the client reads the PEM data from those of `grpc.ssl_channel_credentials`, through private attributes of grpcio, and
refuses any other kind. Their separate handshake presents no certificate, so it needs TLS 1.3, as the nodes have.

**Test.** `TestServerNeedsTheCommonNameOfANode`, `test_only_node_certificates_receive_calls`,
`test_credentials_of_grpc_accept_only_node_certificates` and "a server needs the common name of a node".

**Cost.** Python makes one more handshake per endpoint. Its first connection after a renewal fails, and
[is repeated](python-cutoff-after-renewal.md). A proxy that ends TLS needs a node's certificate.
