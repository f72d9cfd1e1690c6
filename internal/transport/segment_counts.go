package transport

import (
	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/identity"
)

// SegmentCounts counts the TCP segments with data that one connection has sent.
type SegmentCounts struct{ Sent, Retransmitted uint32 }

// GetSegmentCounts implements Transport.
func (network *TCP) GetSegmentCounts(node identity.NodeID) SegmentCounts {
	state := network.peers[node]
	if state == nil || state.active == nil {
		return SegmentCounts{}
	}
	info, err := unix.GetsockoptTCPInfo(state.active.socket.GetDescriptor(), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil { // The next read or write closes the connection.
		return SegmentCounts{}
	}
	return SegmentCounts{Sent: info.Data_segs_out, Retransmitted: info.Total_retrans}
}
