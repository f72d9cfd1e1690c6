package formation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/transport"
)

const minExchangeDelay, maxExchangeDelay = 500 * time.Millisecond, 5 * time.Second

var errExcluded = errors.New("a recovery has excluded this disk")

// addressTable holds the addresses that restarted members have given. The directory needs them to elect a
// leader, and so cannot supply them. It is safe for concurrent use.
type addressTable struct {
	mutex     sync.Mutex
	addresses map[uint32]string
}

// addAddress returns a copy of the table.
func (table *addressTable) addAddress(nodeID uint32, address string) map[uint32]string {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.addresses == nil {
		table.addresses = map[uint32]string{}
	}
	table.addresses[nodeID] = address
	return maps.Clone(table.addresses)
}

// listAddresses returns the addresses in ascending order.
func (table *addressTable) listAddresses() []string {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return slices.Sorted(maps.Values(table.addresses))
}

// AnnounceFrozenNode gives this node's address to the nodes at the --join addresses until ctx ends. They forget it
// in each restart, and "tidemark recover" finds a node with a new address only through them.
func (server *Server) AnnounceFrozenNode(ctx context.Context) {
	stored := server.identity.Load()
	for {
		server.probeAddresses(ctx, server.options.JoinAddresses, &pb.ProbeRequest{ClusterId: uint64(stored.ClusterID), NodeId: uint32(stored.NodeID)})
		select {
		case <-ctx.Done():
			return
		case <-time.After(minExchangeDelay):
		}
	}
}

// ExchangeAddresses repeats CheckJoinAddresses until the node has reached the directory, or ctx ends.
func (server *Server) ExchangeAddresses(ctx context.Context) {
	for delay := minExchangeDelay; ; delay = min(2*delay, maxExchangeDelay) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if isSynced, _ := backend.ReadOnLoop(ctx, server.Loop, server.Node.Directory.IsSynced); isSynced {
			return
		}
		if err := server.CheckJoinAddresses(ctx); errors.Is(err, errExcluded) {
			server.options.Fail(err)
		} else if err != nil {
			server.Logger.Warn("--join names no node of this cluster", "error", err)
		}
	}
}

// CheckJoinAddresses tells the transport where the nodes at the --join addresses and their callers are,
// so that a cluster finds itself even if every address has changed. It returns an error if other nodes
// answer there, and all of them belong to another cluster, or if one serves a successor or fails checkPeerRelease.
func (server *Server) CheckJoinAddresses(ctx context.Context) error {
	stored := server.identity.Load()
	request := &pb.ProbeRequest{ClusterId: uint64(stored.ClusterID), NodeId: uint32(stored.NodeID)}
	var mismatch error
	var hasPeer bool
	for _, result := range server.probeAddresses(ctx, server.options.JoinAddresses, request) {
		switch response := result.response; {
		case response.GetClusterId() == 0:
		case response.IsSuccessor:
			return fmt.Errorf("%w: %s serves cluster %d, a successor of cluster %d; empty %s, and start the node again to join with a new ID",
				errExcluded, result.address, response.ClusterId, stored.ClusterID, server.options.DataDirectory)
		case slices.Contains(server.Node.Directory.GetRecoveries().ListPredecessorIDs(), response.ClusterId): // It may be about to follow.
		case response.ClusterId == uint64(stored.ClusterID):
			if err := server.checkPeerRelease(ctx, response); err != nil {
				return err
			}
			isPeer := response.Token != stored.Token
			hasPeer = hasPeer || isPeer
			server.Loop.Post(func() {
				if isPeer {
					server.Network.AnnounceAddress(identity.NodeID(response.NodeId), response.Address)
					server.Node.Directory.ObservePeer(identity.NodeID(response.NodeId))
				}
				for nodeID, address := range response.MemberAddresses {
					if identity.NodeID(nodeID) != stored.NodeID {
						server.Network.AnnounceAddress(identity.NodeID(nodeID), address)
					}
				}
			})
		default:
			mismatch = fmt.Errorf("data directory %s belongs to cluster %d, but the --join address %s belongs to cluster %d",
				server.options.DataDirectory, stored.ClusterID, result.address, response.ClusterId)
		}
	}
	if hasPeer {
		return nil
	}
	return mismatch
}

// checkPeerRelease fails if this node is in a rolling upgrade from anything but the finalized baseline. A node that a raised
// cluster has left behind does not stop this one: the transport refuses it.
func (server *Server) checkPeerRelease(ctx context.Context, peer *pb.ProbeResponse) error {
	if peer.ProtocolVersion >= transport.ProtocolVersion {
		return nil
	}
	refusal, _ := backend.ReadOnLoop(ctx, server.Loop, func() error {
		return server.Node.Directory.CheckFinalized(identity.NodeID(peer.NodeId))
	})
	return refusal // If the loop is slow, the transport still refuses peer.
}
