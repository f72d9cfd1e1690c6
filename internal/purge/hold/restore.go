package hold

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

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
		manager.options.Coordinator.LogGCPolicy(keyspan.Span{}, manager.shardPolicy, func(_ hlc.Timestamp, failure *pb.Error) { done(failure) })
	})
}

// RecreateHolds adds those of recorded, which are active legal holds, that the policy lacks. One whose name belongs to another hold gets a suffix.
func (manager *Manager) RecreateHolds(recorded []*pb.Hold, done func(*pb.Error)) {
	manager.updatePolicy(policyCaller{}, func(policy *shardpb.GCPolicy) *pb.Error {
		for _, lost := range recorded {
			recreateHold(policy, proto.CloneOf(lost))
		}
		return nil
	}, done)
}

func recreateHold(policy *shardpb.GCPolicy, lost *pb.Hold) {
	for name, attempt := lost.Name, 1; ; attempt++ {
		record := findHold(policy, lost.Name)
		if record == nil {
			break
		} else if record.RemainingNanoseconds == 0 && record.Hold.Timestamp <= lost.Timestamp &&
			record.Hold.Span.GetKeySpan().Equal(lost.Span.GetKeySpan()) {
			return
		}
		suffix := fmt.Sprint("-recovered-", attempt)
		lost.Name = strings.ToValidUTF8(name[:min(len(name), maxHoldNameBytes-len(suffix))], "") + suffix
	}
	policy.Holds = append(policy.Holds, &shardpb.HoldRecord{Hold: lost, Version: policy.Version})
}
