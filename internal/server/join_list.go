package server

import (
	"context"
	"fmt"
	"slices"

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
	results := server.probeAddresses(ctx, addresses, &pb.ProbeRequest{})
	if !slices.Contains(addresses, server.config.AdvertiseAddress) && !containsToken(results, server.identity.Load().Token) {
		return nil
	}
	memberCount, err := readOnLoop(ctx, server, func() int { return len(server.listMembers()) })
	if err != nil || memberCount <= len(addresses) && (joiningToken == "" || containsToken(results, joiningToken)) {
		return err
	}
	return fmt.Errorf("--join of %s is %v, and those nodes would create a second cluster if they lost their disks; "+
		"for a larger cluster, restart them with at least %d addresses", server.config.AdvertiseAddress, addresses, minSafeFounderCount)
}
