package hold

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ListLegalHolds returns the node's copy of the active holds without an expiration.
func (manager *Manager) ListLegalHolds() []*pb.Hold {
	return slices.DeleteFunc(manager.ListHolds(), func(hold *pb.Hold) bool { return hold.IsPending || hold.ExpirationTimestamp != 0 })
}

// RestoreHolds adds active holds from a backup, unless check fails, and calls done once every shard has logged them.
func (manager *Manager) RestoreHolds(holds []*pb.Hold, check func() *pb.Error, done func(*pb.Error)) {
	addHolds := func(policy *shardpb.GCPolicy) *pb.Error {
		for _, hold := range holds {
			removeHold(policy, findHold(policy, hold.Name))
			policy.Holds = append(policy.Holds, &shardpb.HoldRecord{Hold: hold, Version: policy.Version})
		}
		return check()
	}
	manager.updatePolicy(policyCaller{}, addHolds, func(failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		manager.options.Coordinator.LogGCPolicy(keyspan.Span{}, manager.policy, func(_ hlc.Timestamp, failure *pb.Error) { done(failure) })
	})
}
