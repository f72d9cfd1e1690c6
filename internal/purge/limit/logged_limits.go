package limit

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Purges continue while the directory is down, so every shard logs the limits, and each check reads them from its shards.

// getLimits returns the newest limits that the node has seen, in the directory or in a shard.
func (checker *Checker) getLimits() *shardpb.PurgeLimits {
	configured := checker.options.GetConfiguredLimits()
	if checker.loggedLimits.GetVersion().IsAfter(configured.Version) {
		return checker.loggedLimits
	}
	return configured
}

// observeLimits takes those of a shard, which may be nil.
func (checker *Checker) observeLimits(limits *shardpb.PurgeLimits) {
	if limits.GetVersion().IsAfter(checker.loggedLimits.GetVersion()) {
		checker.loggedLimits = limits
	}
}

// confirmLimits succeeds once getLimits, and the cached routes of spans, reflect every change that had succeeded before the call.
func (checker *Checker) confirmLimits(spans []*pb.Span, done func(*pb.Error)) {
	checker.options.Coordinator.ReadRequestPolicy(spans, func(policy coordinator.ConfirmedPolicy, failure *pb.Error) {
		checker.observeLimits(policy.GetLimits())
		done(failure)
	})
}

// LogLimits succeeds once every shard has the node's limits, or newer ones.
func (checker *Checker) LogLimits(done func(*pb.Error)) {
	checker.options.Coordinator.LogRequestPolicy(&shardpb.RequestPolicy{Limits: checker.getLimits()}, func(failure *pb.Error) {
		if failure != nil {
			failure = pb.NewError(failure.Code, "the limits are stored, but may not apply everywhere yet; repeat the call: %s", failure.Message)
		}
		done(failure)
	})
}
