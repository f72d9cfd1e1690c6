// Package purge admits range deletes, and owns the purge settings. It assembles the features around a purge, which
// are its subpackages.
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
	"github.com/wilvane/tidemark/internal/purge/clockhistory"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/purge/limit"
	"github.com/wilvane/tidemark/internal/purge/named"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/purge/requestid"
	"github.com/wilvane/tidemark/internal/purge/retention"
	"github.com/wilvane/tidemark/internal/purge/seal"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
)

// Options configures a Service.
type Options struct {
	NodeID identity.NodeID
	// History and ErasureDeadline are the node's flags.
	History, ErasureDeadline time.Duration
	// RetentionPeriod is retention.EnforcerOptions.MinPeriod.
	RetentionPeriod time.Duration
	// StoreRecoveries is that of node.Config.
	StoreRecoveries func(recovery.History) error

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

// Stats describes a node's purge features.
type Stats struct {
	limitStats
	receipt.Stats
	HoldCount int
}

type limitStats = limit.Stats

// Service is one node's part of the purge features. It belongs to the node's loop.
type Service struct {
	Limits    *limit.Checker
	Holds     *hold.Manager
	Seals     *seal.Service
	Receipts  *receipt.Service
	Retention *retention.Service
	Enforcer  *retention.Enforcer
	Clocks    *clockhistory.Tracker
	names     *named.Service
	options   Options
	backups   Backups
	// settings is immutable, and has its defaults filled in.
	settings *pb.PurgeSettings
}

// New returns a service that observes options.Store. It is called before the loop runs.
func New(options Options) *Service {
	service := &Service{options: options, settings: addDefaults(&pb.PurgeSettings{})}
	requestIDs := requestid.Source{Clock: options.Clock, Random: options.Random}
	service.Limits = limit.NewChecker(limit.Options{
		NodeID: options.NodeID, Loop: options.Loop, Executor: options.Executor, Endpoint: options.Endpoint, Store: options.Store,
		Coordinator: options.Coordinator, Routes: options.Routes, GetConfiguredLimits: service.getConfiguredLimits,
	})
	service.Holds = hold.NewManager(hold.Options{
		History: options.History, ErasureDeadline: options.ErasureDeadline, Loop: options.Loop, Clock: options.Clock,
		Coordinator: options.Coordinator, Directory: options.Directory, Routes: options.Routes, Logger: options.Logger,
		GetLegacyHolds: func() []*pb.GCHold { return service.settings.Holds }, OnPolicy: options.Store.Erasure.SetPolicy,
	})
	service.Seals = seal.NewService(seal.Options{
		Loop: options.Loop, Coordinator: options.Coordinator, RequestIDs: requestIDs, Random: options.Random,
	})
	service.Clocks = clockhistory.StartTracker(clockhistory.Options{
		Loop: options.Loop, Clock: options.Clock, Endpoint: options.Endpoint, Directory: options.Directory,
	})
	options.Store.Scheduler.SetProvenTimeSource(service.Clocks.GetProvenTime)
	options.Store.SetClockOffsetSource(service.Clocks.RenewLease)
	service.Retention = &retention.Service{
		Clock: options.Clock, Coordinator: options.Coordinator, Seals: service.Seals, Limits: service.Limits,
		Clocks: service.Clocks,
	}
	service.Enforcer = retention.StartEnforcer(retention.EnforcerOptions{
		MinPeriod: options.RetentionPeriod, Loop: options.Loop, Executor: options.Executor, Clock: options.Clock, Store: options.Store,
		Clocks: service.Clocks, Coordinator: options.Coordinator, Logger: options.Logger, IsRecoveryUnfinished: service.mayHaveLostPolicies,
		LacksRestoreRecord: func(state *shard.State) bool {
			return service.backups != nil && service.backups.LacksRestoreRecord(state)
		},
	})
	service.Receipts = receipt.NewService(receipt.Options{
		ErasureDeadline: options.ErasureDeadline, Loop: options.Loop, Clock: options.Clock, Store: options.Store,
		Coordinator: options.Coordinator, Directory: options.Directory, Holds: service.Holds, Logger: options.Logger,
		Executor: options.Executor, StoreRecoveries: options.StoreRecoveries,
		GetRetention:  func() time.Duration { return time.Duration(service.settings.ReceiptRetentionSeconds) * time.Second },
		SyncRetention: func(done func(*pb.Error)) { options.Directory.SyncSetting(SettingName, done) },
	})
	service.names = named.NewService(named.Options{
		Names: service.Receipts, Coordinator: options.Coordinator, Directory: options.Directory, RequestIDs: requestIDs,
		ValidatePurge: service.validatePurge, SendPurge: service.Seals.SendPurge, FindCutoff: service.Seals.FindCutoff,
	})
	options.Loop.Post(func() {
		options.Directory.WatchSetting(SettingName, service.observeSettings)
		service.Holds.Start()
		service.Receipts.Start()
	})
	return service
}

// Backups is what the purge features need to know about the cluster's repository and its restore.
type Backups interface {
	receipt.Backups
	named.Backups
	LacksRestoreRecord(*shard.State) bool
}

// SetBackups is called before the loop runs.
func (service *Service) SetBackups(backups Backups) {
	service.Receipts.SetBackups(backups)
	service.names.SetBackups(backups)
	service.backups = backups
	service.Holds.CheckChange = backups.CheckNoRestore
}

// mayHaveLostPolicies reports whether the operator has yet to finish a recovery or a restore. Each can lose an exemption.
func (service *Service) mayHaveLostPolicies() bool {
	backups := service.backups
	return service.options.Directory.IsRecoveryUnfinished() || backups != nil && (backups.CheckNoRestore() != nil || backups.MayHaveLostNames())
}

// GetStats returns the current counters.
func (service *Service) GetStats() Stats {
	return Stats{service.Limits.GetStats(), service.Receipts.GetStats(), service.Holds.CountHolds()}
}
