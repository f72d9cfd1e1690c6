package purge

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Purges continue while the directory is down, so every shard logs the limits, and each check reads them from its shards.

// getLimits returns the newest limits that the node has seen, in the directory or in a shard.
func (service *Service) getLimits() *shardpb.PurgeLimits {
	version := service.options.Directory.GetSettingVersion(settingName)
	if service.loggedLimits.GetVersion().IsAfter(version) {
		return service.loggedLimits
	}
	return &shardpb.PurgeLimits{Version: version, MaxBytes: service.settings.MaxBytes, MaxShardCount: service.settings.MaxShardCount}
}

// confirmLimits succeeds once getLimits, and the cached routes of spans, reflect every change that had succeeded before the call.
func (service *Service) confirmLimits(spans []*pb.Span, done func(*pb.Error)) {
	service.options.Coordinator.ReadRequestPolicy(spans, func(policy coordinator.ConfirmedPolicy, failure *pb.Error) {
		if policy.GetLimits().GetVersion().IsAfter(service.loggedLimits.GetVersion()) {
			service.loggedLimits = policy.Limits
		}
		done(failure)
	})
}

// logLimits succeeds once every shard has the node's limits, or newer ones.
func (service *Service) logLimits(done func(*pb.Error)) {
	service.options.Coordinator.LogRequestPolicy(&shardpb.RequestPolicy{Limits: service.getLimits()}, func(failure *pb.Error) {
		if failure != nil {
			failure = pb.NewError(failure.Code, "the limits are stored, but may not apply everywhere yet; repeat the call: %s", failure.Message)
		}
		done(failure)
	})
}
