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
// It skips the lost shards, and compares the shards around them.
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
	lostSpans := coordinator.options.LostSpans
	job.visitShards(spanSet{{}}, listRemainingSpans(lostSpans), visit, func(_ hlc.Timestamp, failure *pb.Error) {
		if job.isCancelled = true; failure != nil {
			done(nil, failure)
			return
		}
		for _, lost := range lostSpans {
			joinBounds(bounds, lost)
		}
		done(findSplitPolicy(bounds), nil)
	})
}

// listRemainingSpans returns the keys outside of lostSpans, which are in order and do not touch.
func listRemainingSpans(lostSpans []keyspan.Span) (remaining []keyspan.Span) {
	var start []byte
	for _, lost := range lostSpans {
		if len(lost.Start) > 0 {
			remaining = append(remaining, keyspan.Span{Start: start, End: lost.Start})
		}
		if start = lost.End; lost.IsUnbounded() {
			return remaining
		}
	}
	return append(remaining, keyspan.Span{Start: start})
}

// joinBounds stores, as the bound at the start of lost, the policies that cross both of its bounds.
func joinBounds(bounds map[string]boundPolicies, lost keyspan.Span) {
	if len(lost.Start) == 0 || lost.IsUnbounded() {
		return
	}
	endsInside := func(policy *pb.RetentionPolicy) bool {
		span := policy.Span.GetKeySpan()
		return bytes.Compare(span.Start, lost.Start) >= 0 || !span.EndsAfter(lost.End)
	}
	before, after := bounds[string(lost.Start)], bounds[string(lost.End)]
	bounds[string(lost.Start)] = boundPolicies{
		left: slices.DeleteFunc(before.left, endsInside), hasLeft: before.hasLeft,
		right: slices.DeleteFunc(after.right, endsInside), hasRight: after.hasRight,
	}
	delete(bounds, string(lost.End))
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
