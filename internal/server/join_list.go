package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// minSafeFounderCount is the lowest number of founders that two lost disks cannot all empty.
const minSafeFounderCount = 3

func containsToken(results []probeResult, token string) bool {
	return slices.ContainsFunc(results, func(result probeResult) bool { return result.response.GetToken() == token })
}

// checkJoinList refuses a cluster that is larger than a short --join list which names this node. If
// the listed nodes lost their disks, they would create a second cluster beside the remaining members.
// joiningToken identifies a node that asks to join, and is empty otherwise.
func (server *Server) checkJoinList(ctx context.Context, joiningToken string) error {
	addresses := server.config.JoinAddresses
	if len(addresses) >= minSafeFounderCount {
		return nil
	}
	isLarger, err := readOnLoop(ctx, server, func() bool { return len(server.listMembers()) > len(addresses) })
	if err != nil || !isLarger && joiningToken == "" {
		return err
	}
	results := server.probeAddresses(ctx, addresses, &pb.ProbeRequest{})
	isListed := slices.Contains(addresses, server.config.AdvertiseAddress) || containsToken(results, server.identity.Load().Token)
	if !isListed || !isLarger && containsToken(results, joiningToken) {
		return nil
	}
	return fmt.Errorf("--join of %s is %v, and those nodes would create a second cluster if they lost their disks; "+
		"for a larger cluster, restart them with at least %d addresses", server.config.AdvertiseAddress, addresses, minSafeFounderCount)
}

// watchJoinList repeats checkJoinList, because a restarted node may learn of a member only from its
// peers. It returns nil once ctx is done.
func (server *Server) watchJoinList(ctx context.Context) error {
	for ticks := time.Tick(announcementInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			if err := server.checkJoinList(ctx, ""); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
}
