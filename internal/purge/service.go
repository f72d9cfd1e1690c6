// Package purge implements what surrounds a range delete: its limits, its receipt and name, the
// report of its erasure, and the GC holds that delay it.
//
// Service runs on every node's loop. Catalog blocks, and serves operators' requests.
package purge

import (
	"log/slog"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// Options configures a Service.
type Options struct {
	NodeID identity.NodeID
	// History and ErasureDeadline are the node's flags.
	History, ErasureDeadline time.Duration

	Loop        env.Loop
	Executor    env.Executor
	Clock       *hlc.Clock
	Endpoint    *rpc.Endpoint
	Store       *store.Store
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	Routes      *routing.Cache
	Random      *rand.Rand
	Logger      *slog.Logger
}

// Stats describes a node's purge service.
type Stats struct {
	PublishedReceiptCount, MeasuredCount, RefusedCount uint64
	// UnpublishedReceiptCount covers the shards that the node leads.
	UnpublishedReceiptCount, HoldCount int
}

// Service is one node's part of the purge features. It belongs to the node's loop.
type Service struct {
	options Options
	// settings is immutable, and has its defaults filled in.
	settings *pb.PurgeSettings
	// loggedLimits are the newest that the node has read from a shard, or nil.
	loggedLimits *shardpb.PurgeLimits
	// policy is immutable, and nil until the node knows the cluster's.
	policy    *shardpb.GCPolicy
	holds     holdMaintenance
	publisher publisher
	// markedThrough has, for each prefix of marks, the last erasure watermark that this node recorded.
	markedThrough map[string]hlc.Timestamp
	runningTime   runningTime
	isExpiring    bool
	partialExpiry partialExpiry
	undone        undoneCache
	stats         Stats
}

// New returns a service that observes options.Store. It is called before the loop runs.
func New(options Options) *Service {
	service := &Service{options: options, settings: addDefaults(&pb.PurgeSettings{}), markedThrough: map[string]hlc.Timestamp{}}
	service.holds.isRunning = map[holdTask]bool{}
	service.partialExpiry.service = service
	service.publisher = publisher{service: service, shards: map[identity.ShardID]*unpublished{}}
	measureMethod.Handle(options.Endpoint, service.handleMeasure)
	options.Store.Subscribe(store.Observer{OnLeaderState: service.publisher.observeState, OnLeadershipLost: service.publisher.forgetShard})
	options.Loop.Post(func() {
		options.Directory.WatchSetting(settingName, service.observeSettings)
		options.Directory.WatchSetting(policySettingName, service.observePolicy)
		service.runPolicyTick()
		service.scheduleRetention()
	})
	return service
}

// GetStats returns the current counters.
func (service *Service) GetStats() Stats {
	stats := service.stats
	stats.HoldCount = len(service.policy.GetHolds())
	for _, shard := range service.publisher.shards {
		stats.UnpublishedReceiptCount += len(shard.receipts)
	}
	return stats
}

// mergeSpans returns the keys of validated spans as sorted, disjoint spans.
func mergeSpans(spans []*pb.Span) []*pb.Span {
	converted := make([]keyspan.Span, len(spans))
	for index, span := range spans {
		converted[index] = span.GetKeySpan()
	}
	var merged []*pb.Span
	for _, span := range keyspan.Merge(converted) {
		merged = append(merged, pb.NewSpan(span))
	}
	return merged
}

func newInvalidError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}

// mustMarshal encodes a message that the program built, which cannot fail.
func mustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}
