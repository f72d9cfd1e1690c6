package guard

import (
	"crypto/sha256"
	"encoding/binary"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// BindRequestID replaces the client ID by its hash with the user's name, so that no user can read or evict
// the results of another user or of a node. Without authentication the client ID stays.
func BindRequestID(id *pb.RequestId, user string) {
	if id == nil {
		return
	}
	if id.UnboundClientId = 0; user != "" {
		var buffer [64]byte
		hash := sha256.Sum256(append(binary.LittleEndian.AppendUint64(buffer[:0], id.ClientId), user...))
		id.UnboundClientId, id.ClientId = id.ClientId, max(binary.LittleEndian.Uint64(hash[:]), 1)
	}
}
