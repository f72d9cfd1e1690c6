package server

import (
	"context"
	"errors"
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

var errShortJoinList = errors.New("those nodes would create a second cluster if they lost their disks")

// isLargerThanJoinList counts addresses, because an emptied node and its old record share one.
func (server *Server) isLargerThanJoinList(ctx context.Context) (bool, error) {
	return readOnLoop(ctx, server, func() bool {
		addresses := map[string]bool{}
		for _, member := range server.listMembers() {
			addresses[member.Address] = true
		}
		return len(addresses) > len(server.config.JoinAddresses)
	})
}

// checkJoinList refuses a cluster that is larger than a short --join list which names this node. If
// the listed nodes lost their disks, they would create a second cluster beside the remaining members.
// joiningToken identifies a node that asks to join, and is empty otherwise.
func (server *Server) checkJoinList(ctx context.Context, joiningToken string) error {
	addresses := server.config.JoinAddresses
	if len(addresses) >= minSafeFounderCount {
		return nil
	}
	isLarger, err := server.isLargerThanJoinList(ctx)
	if err != nil || !isLarger && joiningToken == "" {
		return err
	}
	results := server.probeAddresses(ctx, addresses, &pb.ProbeRequest{})
	isListed := slices.Contains(addresses, server.config.AdvertiseAddress) || containsToken(results, server.identity.Load().Token)
	if !isListed || !isLarger && containsToken(results, joiningToken) {
		return nil
	}
	return fmt.Errorf("--join of %s is %v, and %w; for a larger cluster, restart them with at least %d addresses",
		server.config.AdvertiseAddress, addresses, errShortJoinList, minSafeFounderCount)
}

// watchJoinList calls checkJoinList once the cluster is larger than the list, which a restarted node may
// learn only from its peers. It returns errShortJoinList, or nil once ctx is done.
func (server *Server) watchJoinList(ctx context.Context) error {
	var ticks <-chan time.Time
	if len(server.config.JoinAddresses) < minSafeFounderCount {
		ticks = time.Tick(announcementInterval)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		// After a timeout of the event loop, the next tick repeats the check.
		if isLarger, _ := server.isLargerThanJoinList(ctx); !isLarger {
			continue
		}
		if err := server.checkJoinList(ctx, ""); errors.Is(err, errShortJoinList) {
			return err
		} else if err == nil {
			ticks = nil // The list does not name this node.
		}
	}
}
