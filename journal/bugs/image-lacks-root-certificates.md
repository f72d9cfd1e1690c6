# The container image has no root certificates

State: fixed

**Found by:** a model tester of the environment of a node.

**How it showed:** A node in a root that the image's last stage had built refused the certificate of an S3 server, so `backup create` timed out.

**Cause:** The image installs curl without its recommended packages, of which `ca-certificates` is one, and Go has no roots of its own.

**Fix:** The image installs `ca-certificates`, and the Debian package recommends it.

**Test:** `TestImageAndPackageBringRootCertificates` reads both recipes. No test builds the image.

**Cost:** A slightly larger image; not measured.
