// Package receipt stores the receipts and the names of purges, finds them, reports their erasure, and expires them.
//
// Service runs on every node's loop. Catalog blocks, and serves operators' requests.
package receipt

import (
	"log/slog"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/store"
)

// Options configures a Service.
type Options struct {
	// ErasureDeadline is the node's flag.
	ErasureDeadline time.Duration

	Loop        env.Loop
	Executor    env.Executor
	Clock       *hlc.Clock
	Store       *store.Store
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	Holds       *hold.Manager
	Logger      *slog.Logger
	// GetRetention returns how long the receipt of an erased purge is kept, by the node's copy of the settings.
	GetRetention func() time.Duration
	// SyncRetention succeeds once GetRetention reflects every change that had succeeded before the call.
	SyncRetention func(done func(*pb.Error))
	// StoreRecoveries is that of node.Config.
	StoreRecoveries func(recovery.History) error
}

// Stats describes the receipts of the shards that a node leads.
type Stats struct {
	PublishedReceiptCount   uint64
	UnpublishedReceiptCount int
}

// Service is one node's access to the receipts. It belongs to the node's loop.
type Service struct {
	// rowStore waits for repair.
	rowStore
	options Options
	repair  recoveryRepair
	// lacksLegacyNames is set once it is known that no name has a legacy row.
	// hasReadLegacyName is set if a lookup has read the key of one since the last check.
	lacksLegacyNames, hasReadLegacyName bool
	publisher                           publisher
	// markedThrough has, for each prefix of marks, the last erasure watermark that this node recorded.
	markedThrough map[string]hlc.Timestamp
	runningTime   runningTime
	isExpiring    bool
	isReplacing   bool
	partialExpiry partialExpiry
	confirmation  erasureConfirmation
	leveling      levelingPass
	trimming      planTrimming
	backups       Backups
	undone        undoneCache
	stats         Stats
}

// NewService returns a service that publishes the receipts of options.Store. It is called before the loop runs.
func NewService(options Options) *Service {
	service := &Service{options: options, markedThrough: map[string]hlc.Timestamp{}}
	service.rowStore = rowStore{serve: service.ServeSystem}
	service.repair = newRecoveryRepair(options.Coordinator.ServeSystem, options.Directory.GetRecoveries())
	service.partialExpiry.service, service.confirmation.service, service.leveling.service = service, service, service
	service.trimming.service, service.backups = service, absentBackups{}
	service.publisher = publisher{service: service, shards: map[identity.ShardID]*unpublished{}}
	options.Store.Subscribe(store.Observer{OnLeaderState: service.publisher.observeState, OnLeadershipLost: service.publisher.forgetShard})
	return service
}

// Start begins the periodic work, most of which only the directory's leader does. It runs on the loop.
func (service *Service) Start() {
	service.scheduleRetentionPeriod(&valueHashRemoval{service: service}, &nameRepair{service: service})
	service.scheduleDirectorySplit()
	service.trimming.startPass()
}

// ServeSystem serves a request for the rows of receipts. After a recovery, it first waits until those agree with each other.
func (service *Service) ServeSystem(request *pb.Request, respond func(*pb.Response)) {
	service.repair.waitUntilComplete(func(failure *pb.Error) {
		if failure != nil {
			respond(&pb.Response{Error: failure})
		} else {
			service.options.Coordinator.ServeSystem(request, respond)
		}
	})
}

// GetStats returns the current counters.
func (service *Service) GetStats() Stats {
	stats := service.stats
	for _, shard := range service.publisher.shards {
		stats.UnpublishedReceiptCount += len(shard.receipts)
	}
	return stats
}
