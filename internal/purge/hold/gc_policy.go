package hold

import (
	"cmp"
	"slices"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The GC policy (history, erasure deadline, holds and load jobs) is one setting of the directory. Each shard's
// leader logs it, and the shard's state machine enforces it.

const (
	policySettingName  = "gc_policy"
	policyTickInterval = 250 * time.Millisecond
	firstPolicyTimeout = 10 * time.Second
)

// Retention says how long overwritten and deleted versions stay readable, and may stay on disk.
type Retention struct {
	History, ErasureDeadline time.Duration
}

// GetRetention returns the cluster's values, or this node's flags until it knows them.
func (manager *Manager) GetRetention() Retention {
	return cmp.Or(getPolicyRetention(manager.policy), Retention{manager.options.History, manager.options.ErasureDeadline})
}

// GetFirstErasureDeadline returns the erasure deadline of the cluster's first policy, or this node's flag until it knows that.
func (manager *Manager) GetFirstErasureDeadline() time.Duration {
	return cmp.Or(time.Duration(manager.policy.GetFirstErasureDeadlineNanoseconds()), manager.options.ErasureDeadline)
}

func getPolicyRetention(policy *shardpb.GCPolicy) Retention {
	return Retention{policy.GetHistory(), policy.GetErasureDeadline()}
}

// selectRetention returns the flags of more than half of the nodes, or else current. If current is zero
// and more than half have reported, it returns the reported flags with the longest history.
func selectRetention(current Retention, nodes []*directorypb.NodeRecord) Retention {
	nodes = slices.DeleteFunc(slices.Clone(nodes), catalog.IsRemoved)
	var reported []Retention
	counts := map[Retention]int{}
	for _, node := range nodes {
		if node.Retention == nil {
			continue
		}
		flags := Retention{time.Duration(node.Retention.HistoryNanoseconds), time.Duration(node.Retention.ErasureDeadlineNanoseconds)}
		if counts[flags]++; counts[flags] > len(nodes)/2 {
			return flags
		}
		reported = append(reported, flags)
	}
	if current != (Retention{}) || len(reported) <= len(nodes)/2 {
		return current
	}
	return slices.MaxFunc(reported, func(left, right Retention) int {
		return cmp.Or(cmp.Compare(left.History, right.History), cmp.Compare(right.ErasureDeadline, left.ErasureDeadline))
	})
}

func (manager *Manager) observePolicy(value []byte) {
	options, policy := &manager.options, new(shardpb.GCPolicy)
	if err := policy.UnmarshalVT(value); err != nil {
		options.Logger.Error("the GC policy cannot be decoded, so the previous one stays in effect", "error", err)
		return
	}
	if policy.Version == 0 {
		return
	}
	pb.DiscardUnknownFields(policy.ProtoReflect()) // Format versions 1 and 2 stored those of a client's hold, and no leader logs one.
	retention, flags := getPolicyRetention(policy), Retention{options.History, options.ErasureDeadline}
	if retention != getPolicyRetention(manager.policy) && retention != flags {
		options.Logger.Warn("the cluster keeps its --history and --erasure-deadline until more than half of the nodes have this node's",
			"history", retention.History, "erasure_deadline", retention.ErasureDeadline)
	}
	manager.policy, manager.shardPolicy = policy, removeUndoIDs(policy)
	manager.holds.observeVersions(policy, options.Loop.GetMonotonicTime())
	options.OnPolicy(manager.shardPolicy)
}

// policyCaller is who requests an update of the policy. It is zero for the cluster's own updates.
type policyCaller struct {
	principal string
	change    *directory.Change
}

// updatePolicy atomically changes the policy, whose next version is already set. change must be
// idempotent. On success manager.policy includes the change.
func (manager *Manager) updatePolicy(caller policyCaller, change func(*shardpb.GCPolicy) *pb.Error, done func(*pb.Error)) {
	manager.attemptPolicyUpdate(caller, change, manager.options.Loop.GetMonotonicTime()+firstPolicyTimeout, done)
}

// attemptPolicyUpdate repeats itself until deadline while the first policy waits for the nodes' reports.
func (manager *Manager) attemptPolicyUpdate(caller policyCaller, change func(*shardpb.GCPolicy) *pb.Error, deadline time.Duration,
	done func(*pb.Error),
) {
	options, isTooEarly := &manager.options, false
	finish := func(failure *pb.Error) {
		if isTooEarly && options.Loop.GetMonotonicTime() < deadline {
			options.Loop.Schedule(policyTickInterval, func() { manager.attemptPolicyUpdate(caller, change, deadline, done) })
		} else {
			done(failure)
		}
	}
	options.Directory.ChangeSetting(policySettingName, caller.principal, caller.change, func(old []byte) ([]byte, *pb.Error) {
		policy := new(shardpb.GCPolicy)
		if err := policy.UnmarshalVT(old); err != nil {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "decode the GC policy: %v", err)
		}
		retention, isFirst := getPolicyRetention(policy), policy.Version == 0
		// Until this node's copy of the directory has the policy, its node records may be older than those that selected the retention.
		hasPolicy := policy.Version == manager.policy.GetVersion() && options.Directory.HasRecordsBeforeSetting(policySettingName)
		if isFirst || options.Directory.IsLeader() && hasPolicy {
			retention = selectRetention(retention, options.Directory.ListNodes())
		}
		if isTooEarly = isFirst && (retention == Retention{} || !options.Clock.HasReference()); isTooEarly {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the cluster has no GC policy until more than half of its nodes run")
		}
		// The clock keeps versions increasing after a forced recovery has lost the newest one.
		policy.Version = max(policy.Version+1, uint64(options.Clock.GetPhysicalTime()), manager.getStartTimestamp()+1)
		policy.HistoryNanoseconds, policy.ErasureDeadlineNanoseconds = int64(retention.History), int64(retention.ErasureDeadline)
		if isFirst {
			policy.FirstErasureDeadlineNanoseconds = policy.ErasureDeadlineNanoseconds
			policy.Holds = migrateHolds(manager.options.GetLegacyHolds(), policy.Version, options.Clock.GetPhysicalTime())
		}
		if caller.change != nil && manager.CheckChange != nil && manager.CheckChange() != nil {
			return nil, manager.CheckChange()
		}
		if failure := change(policy); failure != nil {
			return nil, failure
		}
		slices.SortFunc(policy.Holds, func(left, right *shardpb.HoldRecord) int { return strings.Compare(left.Hold.Name, right.Hold.Name) })
		return shardpb.MustMarshal(policy), nil
	}, finish)
}

// migrateHolds converts the unexpired holds that format version 1 stored in the purge settings.
func migrateHolds(stored []*pb.GCHold, version uint64, now hlc.Timestamp) (records []*shardpb.HoldRecord) {
	for _, old := range stored {
		if expiration := hlc.Timestamp(old.ExpirationTimestamp); expiration > now {
			hold := &pb.Hold{
				Name: strings.ToValidUTF8(old.Id, "?"), Span: pb.NewSpan(keyspan.Span{}), Timestamp: old.Timestamp,
				ExpirationTimestamp: old.ExpirationTimestamp, Principal: old.Principal,
			}
			records = append(records, &shardpb.HoldRecord{Hold: hold, Version: version, RemainingNanoseconds: int64(expiration - now)})
		}
	}
	return records
}

// runPolicyTick makes the directory's leader follow the nodes' flags, and maintain the holds. Each step
// is idempotent, so a failure is left to a later tick.
func (manager *Manager) runPolicyTick() {
	options := &manager.options
	options.Loop.Schedule(policyTickInterval, manager.runPolicyTick)
	if !options.Directory.IsLeader() || !options.Directory.IsSynced() {
		return
	}
	current, now := getPolicyRetention(manager.policy), options.Loop.GetMonotonicTime()
	isDue := func(record *shardpb.HoldRecord) bool { return manager.holds.getDueTime(record, now) > 0 }
	if selectRetention(current, options.Directory.ListNodes()) != current || slices.ContainsFunc(manager.policy.GetHolds(), isDue) {
		manager.holds.runExclusively(holdTask{kind: taskUpdate}, func(done func(*pb.Error)) {
			manager.updatePolicy(policyCaller{}, manager.expireHolds, done)
		})
	}
	// The shards keep a policy that a recovery of the directory gave up, until a later version replaces it.
	if len(options.Directory.GetRecoveries()) > 0 && manager.policy.GetVersion() <= manager.getStartTimestamp() {
		manager.holds.runExclusively(holdTask{kind: taskUpdate}, func(done func(*pb.Error)) {
			manager.updatePolicy(policyCaller{}, manager.expireHolds, done)
		})
	}
	manager.expireLoadJobs()
	for _, record := range manager.policy.GetHolds() {
		manager.maintainHold(record.Hold)
	}
	for _, job := range manager.policy.GetLoadJobs() {
		manager.maintainLoadJob(job)
	}
}

// getStartTimestamp returns that of the recovery which founded the cluster, or zero.
func (manager *Manager) getStartTimestamp() uint64 {
	return manager.options.Directory.GetRecoveries().GetLastPlan().GetStartTimestamp()
}
