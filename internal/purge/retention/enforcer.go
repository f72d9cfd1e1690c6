package retention

import (
	"cmp"
	"log/slog"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/purge/clockhistory"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/retentionset"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// defaultMinPeriod leaves half of the permitted lag for the clock offset, the tick, the search and the delete.
	defaultMinPeriod = retentionset.MinLag / 2
	ticksPerPeriod   = 5
	// maxActivePassCount bounds the passes that wait for their deletes. Only one searches at a time.
	maxActivePassCount = 16
)

// EnforcerOptions configures an Enforcer.
type EnforcerOptions struct {
	// MinPeriod separates the passes of the lowest lag class. Zero means defaultMinPeriod.
	MinPeriod   time.Duration
	Loop        env.Loop
	Executor    env.Executor
	Clock       *hlc.Clock
	Clocks      *clockhistory.Tracker
	Store       *store.Store
	Coordinator *coordinator.Coordinator
	Logger      *slog.Logger
	// IsRecoveryUnfinished suspends the deletes, because a recovery or a restore can lose a change that lengthened a retention.
	IsRecoveryUnfinished func() bool
	// LacksRestoreRecord suspends those of a shard whose restore IsRecoveryUnfinished does not know of yet.
	LacksRestoreRecord func(*shard.State) bool
}

// Stats describes the policies of the shards that a node leads.
type Stats struct {
	// PolicyCount counts a policy once for each of its shards.
	PolicyCount int
	// OverdueShardCount is the number of shards that may have a row which has been due for longer than its policy permits.
	OverdueShardCount int
	PurgeCount        uint64
}

// Enforcer removes the due rows of the shards that its node leads. It belongs to the node's loop.
type Enforcer struct {
	options EnforcerOptions
	// passes are in key order, and then by class.
	passes      []*pass
	replicas    []*replica.Replica
	isSearching bool
	activeCount int
	stats       Stats
}

type passKey struct {
	shardID identity.ShardID
	class   int
}

// searchVersion changes when a merge or a new policy may have made rows due.
type searchVersion struct {
	mergeGeneration uint64
	lastChange      hlc.Timestamp
}

// pass is the periodic work for one lag class of one shard, while this node leads it.
type pass struct {
	passKey
	leader *replica.Replica
	search search
	// version is that of the shard when the search began.
	version searchVersion
	// deadline is the monotonic time at which the shard becomes overdue, unless a search finishes.
	deadline time.Duration
	// nextDeadline replaces it when the present search finishes.
	nextDeadline time.Duration
	// isActive is set during a step, and hasFailed from a failed step until the next tick.
	isActive, hasFailed bool
	// hasSucceeded is set once a search has finished without a refusal. Until then, deadline may be later than that of the previous leader.
	hasSucceeded bool
	// refusalTime is the monotonic time of the last delete that the search has skipped because the shard refused it, or zero.
	refusalTime time.Duration
}

// StartEnforcer is called before the loop runs.
func StartEnforcer(options EnforcerOptions) *Enforcer {
	options.MinPeriod = cmp.Or(options.MinPeriod, defaultMinPeriod)
	enforcer := &Enforcer{options: options}
	options.Loop.Post(enforcer.runTick)
	return enforcer
}

// GetStats returns the values of the last tick.
func (enforcer *Enforcer) GetStats() Stats { return enforcer.stats }

// getSafeTime returns a time that no leader's clock is behind, and the steps that have led to it. It returns zero while those are unknown.
func (enforcer *Enforcer) getSafeTime() (hlc.Timestamp, clockhistory.Steps) {
	clock := enforcer.options.Clock
	steps, isKnown := enforcer.options.Clocks.GetSteps()
	if !isKnown {
		return 0, steps
	}
	return min(clock.GetPhysicalTime(), clock.GetReferenceTime()).Add(-2 * clock.GetMaxOffset()), steps
}

func (enforcer *Enforcer) runTick() {
	options := &enforcer.options
	options.Loop.Schedule(options.MinPeriod/ticksPerPeriod, enforcer.runTick)
	now := options.Loop.GetMonotonicTime()
	enforcer.replicas = options.Store.AppendReplicas(enforcer.replicas[:0])
	options.Clocks.ImportLoggedOffsets(enforcer.replicas)
	enforcer.updatePasses(now)
	clear(enforcer.replicas)
	safeTime, steps := enforcer.getSafeTime()
	enforcer.stats.OverdueShardCount = 0
	var overdueShardID identity.ShardID
	for _, next := range enforcer.passes {
		if now > next.deadline && next.shardID != overdueShardID {
			overdueShardID = next.shardID
			enforcer.stats.OverdueShardCount++
		}
		if safeTime != 0 && !next.isActive {
			next.hasFailed = false
			if options.Clocks.HasImportedOffsets(next.leader) {
				next.scheduleSearch(safeTime, steps, now, options.MinPeriod)
			}
		}
	}
	enforcer.startStep()
}

// updatePasses keeps one pass for each lag class of each shard that the node leads.
func (enforcer *Enforcer) updatePasses(now time.Duration) {
	existing := make(map[passKey]*pass, len(enforcer.passes))
	for _, next := range enforcer.passes {
		existing[next.passKey] = next
	}
	enforcer.passes, enforcer.stats.PolicyCount = nil, 0
	for _, local := range enforcer.replicas {
		policies := local.GetState().Retention
		if policies == nil || !local.IsLeader() {
			continue
		}
		enforcer.stats.PolicyCount += policies.GetCount()
		for class := range retentionset.ClassCount {
			if policies.GetClassSummary(class).ShortestKeep == 0 {
				continue
			}
			key := passKey{local.GetShardID(), class}
			next := existing[key]
			if next == nil {
				next = &pass{passKey: key, search: search{isFinished: true}, deadline: now + enforcer.options.MinPeriod<<class}
			}
			next.leader, enforcer.passes = local, append(enforcer.passes, next)
		}
	}
}

// scheduleSearch begins a search once for each period, and for each searchVersion. The times are the same for every
// leader of the shard, so a new one finds no row that its predecessor has left, and logs no further delete. A search that has skipped
// a delete is repeated after minPeriod.
func (pass *pass) scheduleSearch(safeTime hlc.Timestamp, steps clockhistory.Steps, now, minPeriod time.Duration) {
	const phaseCount = 64
	period, isRetryDue := minPeriod<<pass.class, pass.refusalTime != 0 && now >= pass.refusalTime+minPeriod
	phase := hlc.Timestamp(period) / phaseCount * hlc.Timestamp(uint64(pass.shardID)*37%phaseCount)
	elapsed, state := (safeTime+phase)%hlc.Timestamp(period), pass.leader.GetState()
	summary := state.Retention.GetClassSummary(pass.class)
	version := searchVersion{state.Descriptor.GetMergeGeneration(), summary.LastChange}
	if pass.search.isFinished && (safeTime-elapsed != pass.search.time || version != pass.version || isRetryDue) || safeTime < pass.search.time {
		next := search{class: pass.class, time: safeTime - elapsed, steps: steps}
		if !pass.hasSucceeded {
			next.backlogPeriod = period
		}
		if next.time == pass.search.time && version.mergeGeneration == pass.version.mergeGeneration && pass.refusalTime == 0 {
			next.changedAfter = pass.version.lastChange
		}
		pass.search, pass.version, pass.refusalTime = next, version, 0
		// The search leaves the rows that are due only by the present wall time, which may be the right one.
		pass.nextDeadline = now - time.Duration(elapsed) + 2*period - steps.GetForwardStep(summary.LongestKeep)
	}
}

// startStep continues the search with the earliest deadline.
func (enforcer *Enforcer) startStep() {
	if enforcer.isSearching || enforcer.activeCount == maxActivePassCount || !enforcer.options.Clock.HasReference() ||
		enforcer.options.IsRecoveryUnfinished() {
		return
	}
	var chosen *pass
	for _, next := range enforcer.passes {
		if !next.search.isFinished && !next.isActive && !next.hasFailed && (chosen == nil || next.deadline < chosen.deadline) &&
			!enforcer.options.LacksRestoreRecord(next.leader.GetState()) {
			chosen = next
		}
	}
	if chosen == nil {
		return
	}
	enforcer.isSearching, chosen.isActive = true, true
	enforcer.activeCount++
	options, machine, advanced := &enforcer.options, chosen.leader.GetMachine(), chosen.search
	var due []dueRegion
	env.RunTask(options.Executor, options.Loop, env.TaskInspect, func() (err error) {
		state, view := machine.GetState(), machine.GetTree().AcquireView()
		if view == nil {
			return lsm.ErrClosed
		}
		defer view.Release()
		due, err = advanced.runStep(view, state)
		return err
	}, func(err error) {
		enforcer.isSearching = false
		if err != nil {
			chosen.hasFailed = true
			options.Store.Scrubber.ReportStorageError(machine, err)
		}
		enforcer.deleteRegions(chosen, due, advanced)
	})
}

// deleteRegions sends one write for each region. Unless one fails, the pass continues from advanced. A delete that the shard
// refuses is skipped, because its author's tombstone reserve may stay empty for hours while other policies have theirs.
func (enforcer *Enforcer) deleteRegions(active *pass, due []dueRegion, advanced search) {
	remainingCount := len(due) + 1
	finishOne := func() {
		remainingCount--
		if remainingCount > 0 {
			return
		}
		active.isActive = false
		enforcer.activeCount--
		if !active.hasFailed {
			active.search = advanced
		}
		if active.search.isFinished && active.refusalTime == 0 {
			active.deadline, active.hasSucceeded = active.nextDeadline, true
		}
		enforcer.startStep()
	}
	for _, region := range due {
		write := &pb.WriteRequest{
			RangeDeletes: []*pb.Span{pb.NewSpan(region.span)}, Cutoff: uint64(region.cutoff), Purge: &pb.PurgeOptions{PolicyId: region.policyID},
		}
		enforcer.options.Coordinator.Serve(&pb.Request{Write: write}, func(response *pb.Response) {
			if response.Error != nil && region.dueSearchCount > 0 {
				active.deadline = min(active.deadline, active.nextDeadline-time.Duration(region.dueSearchCount)*advanced.backlogPeriod)
			}
			switch {
			case response.Error == nil:
				enforcer.stats.PurgeCount++
			case response.Error.Code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:
				if active.refusalTime == 0 {
					enforcer.options.Logger.Info("a delete of a retention policy is refused, and will be retried", "shard", active.shardID)
				}
				active.refusalTime = enforcer.options.Loop.GetMonotonicTime()
			case !active.hasFailed:
				active.hasFailed = true
				enforcer.options.Logger.Info("a delete of a retention policy will be retried", "shard", active.shardID, "code", response.Error.Code)
			}
			finishOne()
		})
	}
	finishOne()
	enforcer.startStep()
}
