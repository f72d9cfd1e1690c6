# After a certificate renewal, an idle Python client's purge failed at once

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** After a renewal and a rolling restart, `delete_range` with `cutoff_timeout=10` raised "not fixed within 10 s" after 70 ms or less.

**Cause:** The client asked each endpoint for a cutoff only once. Its channels [trusted only the old certificates](server-name-unchecked.md), so every
attempt failed. The Node.js example also asked each endpoint once, so that any brief failure of its connections ended a purge.

**Fix:** Both ask an endpoint again after a retryable failure, until the time limit, even while another endpoint is silent. The limit still counts from the start of the call.

**Tests:** `test_first_cutoff_after_a_certificate_renewal_is_fixed`, `test_cutoff_is_requested_again_while_another_endpoint_is_silent` and "a cutoff is
requested again within its time limit". In the reproduction, none of five clients fails.

**Cost:** With no reachable node, the error takes the whole limit. After a renewal, Python's three handshakes must fit in it.
