package hold

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A hold is first stored as pending. Once every shard of its span has logged that policy, no GC
// threshold there can pass it any more, and a second change makes it active.

const (
	// MaxDuration limits one renewal of an expiring hold.
	MaxDuration      = 7 * 24 * time.Hour
	maxHoldNameBytes = 128
)

// Owner is the caller of CreateHold.
type Owner struct {
	Principal string
	// IsReader is set if the caller may read the span but lacks the hold permission. Its hold must expire
	// too early to make a purge miss the erasure deadline.
	IsReader bool
	// HasQuota is set unless the caller is an administrator.
	HasQuota bool
	// Tenants are the users who have a quota and may create holds. Each has a reserve.
	Tenants []string
	// undoID is set for the holds of that undo.
	undoID string
}

// ListHolds returns the node's immutable copy of the holds, by name.
func (manager *Manager) ListHolds() (holds []*pb.Hold) {
	records := manager.policy.GetHolds()
	if manager.policy == nil {
		records = migrateHolds(manager.options.GetLegacyHolds(), 0, manager.options.Clock.GetPhysicalTime())
	}
	for _, record := range records {
		holds = append(holds, record.Hold)
	}
	return holds
}

func findHold(policy *shardpb.GCPolicy, name string) *shardpb.HoldRecord {
	if index := slices.IndexFunc(policy.GetHolds(), func(record *shardpb.HoldRecord) bool { return record.Hold.Name == name }); index >= 0 {
		return policy.Holds[index]
	}
	return nil
}

func removeHold(policy *shardpb.GCPolicy, removed *shardpb.HoldRecord) {
	policy.Holds = slices.DeleteFunc(policy.Holds, func(record *shardpb.HoldRecord) bool { return record == removed })
}

// ValidateRequest checks the request of CreateHold.
func ValidateRequest(request *pb.CreateHoldRequest) *pb.Error {
	switch {
	case request.Name == "" || len(request.Name) > maxHoldNameBytes || !utf8.ValidString(request.Name):
		return pb.NewInvalidError("the hold's name is %.200q, expected 1 to %d bytes of UTF-8", request.Name, maxHoldNameBytes)
	case request.Span == nil:
		return pb.NewInvalidError("span is unset; one with both unbounded flags holds every key")
	case request.DurationSeconds > uint32(MaxDuration/time.Second):
		return pb.NewInvalidError("the hold's duration is %d seconds, above the limit of %d", request.DurationSeconds, MaxDuration/time.Second)
	case request.Timestamp != 0 && hlc.Timestamp(request.Timestamp) < hlc.MinValidTimestamp:
		return pb.NewInvalidError("the hold's timestamp is %d, below the limit of %d (2020-01-01); timestamps are Unix nanoseconds",
			request.Timestamp, hlc.MinValidTimestamp)
	}
	return request.Span.Validate("span")
}

// CreateHold creates or renews the hold of a valid request. After an error other than a refusal the hold
// may exist as pending; the directory's leader then completes it.
func (manager *Manager) CreateHold(request *pb.CreateHoldRequest, owner Owner, done func(*pb.Hold, *pb.Error)) {
	manager.CheckTimestamp("the hold's timestamp", hlc.Timestamp(request.Timestamp), func(failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
		} else {
			manager.storeHold(request, owner, done)
		}
	})
}

func (manager *Manager) storeHold(request *pb.CreateHoldRequest, owner Owner, done func(*pb.Hold, *pb.Error)) {
	caller := newHoldCaller(owner.Principal, request.Name, request.Fence)
	caller.change.BarrierObject = describeHoldBarrier(owner.Principal)
	manager.updatePolicy(caller, func(policy *shardpb.GCPolicy) *pb.Error { return manager.putHold(policy, request, owner) }, func(failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
		} else {
			manager.activateHold(&pb.Hold{Name: request.Name, Span: request.Span, Timestamp: request.Timestamp}, done)
		}
	})
}

func (manager *Manager) putHold(policy *shardpb.GCPolicy, request *pb.CreateHoldRequest, owner Owner) *pb.Error {
	const denied = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	now, duration := manager.options.Clock.GetPhysicalTime(), time.Duration(request.DurationSeconds)*time.Second
	if owner.IsReader {
		maxAge := getPolicyRetention(policy).getReaderHoldAge()
		end := min(hlc.Timestamp(request.Timestamp), now).Add(maxAge)
		if duration == 0 || end <= now {
			return pb.NewError(denied, "user %q has no hold permission on the span, so a hold must have a timestamp and end %s after it",
				owner.Principal, maxAge)
		}
		duration = min(duration, time.Duration(end-now))
	}
	record := findHold(policy, request.Name)
	if record == nil && request.IsRenewal {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "the hold %q was released or has expired", request.Name)
	} else if record == nil {
		record = &shardpb.HoldRecord{
			Hold: &pb.Hold{Name: request.Name, Span: request.Span, Timestamp: request.Timestamp, Principal: owner.Principal, IsPending: true},
		}
		policy.Holds, record.RemainingNanoseconds = append(policy.Holds, record), int64(duration)
		if owner.undoID != "" {
			record.Hold.UndoId, record.Hold.IsPending, record.HistoryStart = owner.undoID, false, shardpb.HistoryStartOfUndo
		} else if duration != 0 {
			record.HistoryStart = shardpb.HistoryStartAtCreation
		}
		if failure := checkHoldQuota(policy, owner, duration != 0); failure != nil {
			return failure
		}
	} else if record.Hold.UndoId != owner.undoID {
		return newUndoHoldError(record.Hold)
	} else if owner.IsReader && record.Hold.Principal != owner.Principal {
		return pb.NewError(denied, "the hold %q belongs to another user", request.Name)
	} else if !isRenewal(request, owner, record) {
		return pb.NewInvalidError("a hold named %q exists with another span, timestamp or kind of expiration", request.Name)
	}
	record.Hold.Timestamp = max(record.Hold.Timestamp, request.Timestamp)
	if record.Version, record.RemainingNanoseconds = policy.Version, int64(duration); duration != 0 {
		record.Hold.ExpirationTimestamp = uint64(now.Add(duration))
	}
	return nil
}

// computeMaxPolicyBytes returns the size that policy can reach without a further hold. The cluster's own updates, such as
// an activation, must fit, because a hold that stays pending stops the erasure of whole shards.
func computeMaxPolicyBytes(policy *shardpb.GCPolicy) int {
	const largest = math.MaxInt64
	grown := proto.CloneOf(policy)
	grown.HistoryNanoseconds, grown.ErasureDeadlineNanoseconds = largest, largest
	for _, record := range grown.Holds {
		if record.Version, record.Hold.Timestamp = largest, largest; record.RemainingNanoseconds != 0 {
			record.RemainingNanoseconds = largest
		}
	}
	return grown.SizeVT()
}

// isRenewal reports whether request repeats record. Only an expiring hold may move to a later timestamp,
// or be renewed by its owner for a part of its span.
func isRenewal(request *pb.CreateHoldRequest, owner Owner, record *shardpb.HoldRecord) bool {
	hold, isExpiring := record.Hold, record.RemainingNanoseconds != 0
	span, requested := hold.Span.GetKeySpan(), request.Span.GetKeySpan()
	return isExpiring == (request.DurationSeconds != 0) &&
		(span.Equal(requested) || isExpiring && owner.Principal == hold.Principal && span.ContainsSpan(requested)) &&
		(request.Timestamp == 0 || request.Timestamp == hold.Timestamp || isExpiring && request.Timestamp > hold.Timestamp)
}

// activateHold calls done with the active hold that has the name and keys of requested. Several nodes may
// run it for one hold.
func (manager *Manager) activateHold(requested *pb.Hold, done func(*pb.Hold, *pb.Error)) {
	logged, span := findHold(manager.policy, requested.Name), requested.Span.GetKeySpan()
	hasTimestamp := requested.Timestamp == 0 || requested.Timestamp == logged.GetHold().GetTimestamp()
	switch {
	case logged == nil || !hasTimestamp || !logged.Hold.Span.GetKeySpan().ContainsSpan(span):
		logged = nil
	case logged.Hold.IsPending:
		span = logged.Hold.Span.GetKeySpan()
	default:
		done(logged.Hold, nil)
		return
	}
	// If the hold is gone, the thresholds tell whether another node has refused it.
	manager.options.Coordinator.LogGCPolicy(span, manager.shardPolicy, func(threshold hlc.Timestamp, failure *pb.Error) {
		finish := func(failure *pb.Error) {
			switch {
			case failure != nil:
				done(nil, failure)
			case requested.Timestamp != 0 && hlc.Timestamp(requested.Timestamp) < threshold:
				done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD,
					"the hold's timestamp %d is below the GC threshold %d", requested.Timestamp, threshold))
			case logged == nil:
				done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "the hold %q ended while it was being created", requested.Name))
			default:
				manager.activateHold(requested, done)
			}
		}
		if failure != nil || logged == nil {
			finish(failure)
			return
		}
		manager.finishActivation(logged, threshold, finish)
	})
}

// finishActivation applies resolveHold, but removes a legal hold if a restore has begun. The hold is stored before this node reads
// the restore's setting, and a restore stores that before it reads the holds, so at least one finds the other.
func (manager *Manager) finishActivation(logged *shardpb.HoldRecord, threshold hlc.Timestamp, done func(*pb.Error)) {
	resolve := func(refusal *pb.Error) {
		manager.updatePolicy(policyCaller{principal: logged.Hold.Principal}, func(policy *shardpb.GCPolicy) *pb.Error {
			switch record := findHold(policy, logged.Hold.Name); {
			case record.GetVersion() != logged.Version || !record.Hold.IsPending:
			case refusal != nil:
				removeHold(policy, record)
			default:
				resolveHold(policy, record, threshold)
			}
			return nil
		}, func(failure *pb.Error) { done(cmp.Or(failure, refusal)) })
	}
	if logged.RemainingNanoseconds != 0 || manager.CheckChange == nil {
		resolve(nil)
		return
	}
	manager.options.Directory.SyncRecords(func(failure *pb.Error) {
		if failure != nil {
			done(failure)
		} else {
			resolve(manager.CheckChange())
		}
	})
}

// resolveHold activates or removes a pending hold, given the highest GC threshold at which a shard logged it.
func resolveHold(policy *shardpb.GCPolicy, record *shardpb.HoldRecord, threshold hlc.Timestamp) {
	if record.Hold.Timestamp != 0 && hlc.Timestamp(record.Hold.Timestamp) < threshold {
		removeHold(policy, record)
	} else {
		record.Hold.Timestamp, record.Hold.IsPending = max(record.Hold.Timestamp, uint64(max(threshold, hlc.MinValidTimestamp))), false
	}
}

// ReleaseHold ends a hold for principal if authorize permits it, and calls done with that hold, or with nil if there is none.
// If an earlier attempt has released it, the hold has only its name. The shards follow within seconds.
func (manager *Manager) ReleaseHold(request *pb.ReleaseHoldRequest, principal string, authorize func(*pb.Hold) *pb.Error,
	done func(*pb.Hold, *pb.Error),
) {
	released := &pb.Hold{Name: request.Name}
	manager.removeFromPolicy(newHoldCaller(principal, request.Name, request.Fence), func(policy *shardpb.GCPolicy) (bool, *pb.Error) {
		record := findHold(policy, request.Name)
		if record == nil {
			return false, nil
		}
		released = record.Hold
		removeHold(policy, record)
		failure := authorize(released)
		if failure == nil && released.UndoId != "" {
			failure = newUndoHoldError(released)
		}
		return true, failure
	}, func(isFound bool, failure *pb.Error) {
		if !isFound {
			released = nil
		}
		done(released, failure)
	})
}

// removeFromPolicy removes a hold or load job. If remove finds none, no earlier creation by the caller's principal can still commit.
func (manager *Manager) removeFromPolicy(caller policyCaller, remove func(*shardpb.GCPolicy) (isFound bool, _ *pb.Error),
	done func(isFound bool, _ *pb.Error),
) {
	absence := pb.NewInvalidError("the policy lacks the name")
	attemptRemoval := func(handleAbsence func()) {
		manager.updatePolicy(caller, func(policy *shardpb.GCPolicy) *pb.Error {
			isFound, failure := remove(policy)
			if !isFound {
				return absence
			}
			return failure
		}, func(failure *pb.Error) {
			if failure == absence {
				handleAbsence()
			} else {
				done(failure == nil, failure)
			}
		})
	}
	// Anyone may remove an unknown name, so that leaves the policy alone, and fences only the principal's own creations.
	// One of them may commit before the barrier does.
	attemptRemoval(func() {
		barrier := &directory.Change{Fence: caller.change.Fence, Object: describeHoldBarrier(caller.principal), IsBarrier: true}
		manager.options.Directory.RecordChange(barrier, func(failure *pb.Error) {
			if failure != nil {
				done(false, failure)
			} else {
				attemptRemoval(func() { done(false, nil) })
			}
		})
	})
}

func newHoldCaller(principal, name string, fence *pb.Fence) policyCaller {
	return policyCaller{principal, &directory.Change{Fence: fence, Object: fmt.Sprintf("the hold %.200q", name)}}
}

func describeHoldBarrier(principal string) string {
	return fmt.Sprintf("the unknown holds of user %q", principal)
}
