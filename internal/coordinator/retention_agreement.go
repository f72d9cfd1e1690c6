package coordinator

import (
	"bytes"
	"maps"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// boundPolicies has the policies that cross one shard bound, as the shards before and after it have stored them.
type boundPolicies struct {
	left, right       []*pb.RetentionPolicy
	hasLeft, hasRight bool
}

// FindSplitPolicy calls done with a policy that only some shards of its span have, or with nil. Only a recovery leaves one.
func (coordinator *Coordinator) FindSplitPolicy(done func(*pb.RetentionPolicy, *pb.Error)) {
	job, bounds := &job{coordinator: coordinator, timeout: requestTimeout}, map[string]boundPolicies{}
	// readPolicies asks the shard of key for the policies that cross bound, even if bound is that shard's end.
	readPolicies := func(key, bound []byte, done func([]*pb.RetentionPolicy, *coordinatorpb.ShardResponse)) {
		query := &coordinatorpb.RetentionQuery{Span: pb.NewSpan(keyspan.FromKey(bound))}
		job.newKeyCall(key, func(routing.Segment) *coordinatorpb.ShardRequest {
			return &coordinatorpb.ShardRequest{ListRetention: query}
		},
			func(response *coordinatorpb.ShardResponse) {
				done(slices.DeleteFunc(response.Policies, func(policy *pb.RetentionPolicy) bool { return bytes.Equal(policy.Span.Start, bound) }), response)
			}).start()
	}
	visit := func(start []byte, done func(*coordinatorpb.ShardResponse)) {
		readPolicies(start, start, func(policies []*pb.RetentionPolicy, first *coordinatorpb.ShardResponse) {
			sides, end := bounds[string(start)], first.CoveredEnd
			sides.right, sides.hasRight = policies, true
			bounds[string(start)] = sides
			if first.Error != nil || len(end) == 0 {
				done(first)
				return
			}
			readPolicies(start, end, func(policies []*pb.RetentionPolicy, second *coordinatorpb.ShardResponse) {
				sides := bounds[string(end)]
				sides.left, sides.hasLeft = policies, bytes.Equal(second.CoveredEnd, end)
				bounds[string(end)] = sides
				done(second)
			})
		})
	}
	job.visitShards(spanSet{{}}, listAllKeys(), visit, func(_ hlc.Timestamp, failure *pb.Error) {
		if job.isCancelled = true; failure != nil {
			done(nil, failure)
			return
		}
		done(findSplitPolicy(bounds), nil)
	})
}

// findSplitPolicy skips a bound with one side. A merge or a split has changed it, and neither joins shards that disagree.
func findSplitPolicy(bounds map[string]boundPolicies) *pb.RetentionPolicy {
	for _, bound := range slices.Sorted(maps.Keys(bounds)) {
		sides := bounds[bound]
		if !sides.hasLeft || !sides.hasRight {
			continue
		}
		for _, policy := range slices.Concat(sides.left, sides.right) {
			isSame := func(other *pb.RetentionPolicy) bool { return other.Id == policy.Id }
			if !slices.ContainsFunc(sides.left, isSame) || !slices.ContainsFunc(sides.right, isSame) {
				return policy
			}
		}
	}
	return nil
}
