package transport

import "github.com/wilvane/tidemark/internal/identity"

// AnnounceAddress records an address that node itself has given outside the peer protocol. An
// outdated address that is passed to SetAddress again does not replace it. Only the loop may call it.
func (network *TCP) AnnounceAddress(node identity.NodeID, address string) {
	state := network.getPeer(node)
	// If the dial in progress fails, it switches to the other address.
	state.announcedAddress, state.prefersAnnounced = address, !state.isDialing
}
