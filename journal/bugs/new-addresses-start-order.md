# Nodes did not find each other after every address changed

State: fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** After all nodes moved to new addresses, one that started before the `--join` nodes never found its cluster. A directory whose voters
  were not in `--join` elected no leader in any order.
- **Cause.** A node probed `--join` once, and learned only those nodes' addresses. The others came from the directory, which needed them first.
- **Fix.** A node repeats the probe until it has reached the directory, and each `--join` node returns the addresses of the members that have probed
  it. The peer handshake still checks who answers at an address.
- **Test.** `TestMembersFindEachOtherAtNewAddresses`.
- **Cost.** While the directory is down, a restarted node probes `--join` every 5 s.
