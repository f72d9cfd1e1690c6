# With TLS, the Python client could not use an endpoint of the form `dns:///host:port`

State: fixed

**Found by:** a model reviewer, by reading. A test confirmed it.

**How it showed:** `Client()` raised `UnavailableError` with "Name or service not known".

**Cause:** A regression of the [check of the server's name](server-name-unchecked.md), whose own handshake took the scheme for the host.

**Fix:** That handshake omits the schemes `dns`, `ipv4` and `ipv6`. It uses the system's resolver, and takes no list of addresses in one endpoint.

**Test:** `test_endpoint_with_a_scheme_passes_the_certificate_check`.

**Cost:** None.
