# Connections without a certificate made a TLS node exit

State: fixed

A model tester of the server's guards opened connections that sent only the first byte of the peer protocol. Three of three nodes ran out of
file descriptors, and exited at their next log segment.

**Cause.** A connection left the bounded list of the descriptor reserve at its first byte, and nothing limited unfinished peer handshakes.

**Fix.** Such a connection stays listed, and newer ones close it. No notice of a finished handshake is needed: a verified peer continues on a
duplicate of the descriptor, so closing the original is harmless.

**Test.** `TestUnfinishedPeerHandshakesCannotFillTheReserve`.

**Cost.** During a flood, a peer's handshake must end before the list turns over (1/16 of the limit, at most 1,024 connections), or the peer dials again.
