// Package hold maintains the cluster's GC policy: how long old versions stay readable, and the holds and load jobs
// that keep them longer.
package hold

import (
	"log/slog"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Options configures a Manager.
type Options struct {
	// History and ErasureDeadline are the node's flags.
	History, ErasureDeadline time.Duration

	Loop        env.Loop
	Clock       *hlc.Clock
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	Logger      *slog.Logger
	Routes      *routing.Cache
	// GetLegacyHolds returns the holds that format version 1 stored in the purge settings.
	GetLegacyHolds func() []*pb.GCHold
	// OnPolicy receives each immutable policy that the node learns.
	OnPolicy func(*shardpb.GCPolicy)
}

// Manager is a node's access to the GC policy. On the directory's leader it also activates and expires holds.
// It belongs to the node's loop.
type Manager struct {
	options Options
	// policy is immutable, and nil until the node knows the cluster's. shardPolicy is the form that shards log.
	policy, shardPolicy *shardpb.GCPolicy
	holds               holdMaintenance
	// CheckChange, unless it is nil, can refuse a user's change of the policy. It is set before the loop runs.
	CheckChange func() *pb.Error
	// CheckTimestamp refuses a timestamp that is too far ahead for a read. It is set before the loop runs.
	CheckTimestamp func(parameter string, timestamp hlc.Timestamp, done func(*pb.Error))
	// OnUndoHold runs repeatedly on the directory's leader for each hold of an undo. It is set before the loop runs.
	OnUndoHold func(undoID string)
}

// NewManager returns a manager that knows no policy before Start.
func NewManager(options Options) *Manager {
	return &Manager{options: options, holds: holdMaintenance{isRunning: map[holdTask]bool{}}}
}

// Start begins to follow and maintain the policy. It runs on the loop.
func (manager *Manager) Start() {
	manager.options.Directory.WatchSetting(policySettingName, manager.observePolicy)
	manager.runPolicyTick()
}

// CountHolds returns the number of holds in the node's copy of the policy.
func (manager *Manager) CountHolds() int { return len(manager.policy.GetHolds()) }
