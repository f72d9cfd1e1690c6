package undo

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coroutine"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/security"
)

// A hold stops the GC threshold of each shard that has logged it, also if that has passed the hold's timestamp. But shards with
// the same holds may merge, and then have the higher threshold. So a job relies on a hold only if no shard of it has passed it.

// maxSeparateHoldCount bounds the holds of a user who lacks the keys between the spans.
const maxSeparateHoldCount = 64

// heldSpan is a span of purges, with their as-of times in ascending order.
type heldSpan struct {
	keyspan.Span
	timestamps []hlc.Timestamp
}

// holdHistory keeps what the loads need until the job ends: the rows, or for other sources the point deletes that the purges hide.
func (plan *plan) holdHistory() error {
	spans, timestamp := plan.clipSpans(append(listSpans(plan.purges...), pb.ConvertSpans(plan.job.PolicySpans)...)), plan.restoredTimestamp
	switch request := plan.request; {
	case request.ClientRows != nil:
		timestamp = hlc.Timestamp(request.ClientRows.HeldTimestamp)
	case request.Repository == nil && len(plan.policyIDs) > 0:
		timestamp = min(hlc.Timestamp(plan.job.ListedAfter), getAsOf(plan.purges[0]))
	case request.Repository == nil:
		timestamp = getAsOf(plan.purges[0])
	case request.AllowLostDeletes:
		spans, timestamp = []keyspan.Span{request.Repository.Span.GetKeySpan()}, max(timestamp, plan.getHistoryStart())
	default:
		spans = []keyspan.Span{request.Repository.Span.GetKeySpan()}
	}
	if timestamp == 0 || len(spans) == 0 {
		return nil
	}
	holds, err := plan.joinPermittedSpans(spans, max(timestamp, hlc.MinValidTimestamp))
	if err == nil {
		err = plan.storeHolds(nil, holds)
	}
	for _, stored := range holds {
		if err == nil {
			err = plan.activateHold(stored)
		}
	}
	if err != nil || !plan.usesHistory() {
		return err
	}
	oldest := plan.purges[0]
	if err := plan.dropUnheldPurges(); err != nil {
		return err
	} else if len(plan.purges) == 0 {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, "purge %s has left the history", oldest.Id)
	}
	return nil
}

// joinPermittedSpans returns few holds of spans, which are disjoint and in key order. None has a key that the user may not undo.
func (plan *plan) joinPermittedSpans(spans []keyspan.Span, timestamp hlc.Timestamp) (holds []hold.UndoHold, _ error) {
	for _, span := range spans {
		if last := len(holds) - 1; last >= 0 && plan.authorizeSpans(pb.NewSpan(getHull([]keyspan.Span{holds[last].Span, span}))) == nil {
			holds[last].Span.End = span.End
		} else if err := plan.authorizeSpans(pb.NewSpan(span)); err != nil {
			return nil, err
		} else {
			holds = append(holds, hold.UndoHold{Span: span, Timestamp: timestamp})
		}
	}
	if len(holds) > maxSeparateHoldCount {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"the spans need more than %d holds, because the user lacks the keys between them", maxSeparateHoldCount)
	}
	return holds, nil
}

func (plan *plan) storeHolds(removed, added []hold.UndoHold) error {
	getOwner := func(span keyspan.Span) hold.Owner {
		owner := hold.Owner{Principal: plan.user}
		err := plan.authorize(func(policy *security.Policy) *pb.Error {
			if policy.AuthorizeLevel(plan.user, security.LevelAdmin, "") != nil {
				owner.HasQuota, owner.Tenants = true, policy.ListHoldTenants()
			}
			return policy.AuthorizeHold(plan.user, span)
		})
		owner.IsReader = err != nil
		return owner
	}
	change := hold.UndoHoldChange{
		UndoID: plan.request.Id, RolesCheck: directory.NewRolesCheck(plan.rolesSequence), Duration: plan.request.GetTimeout(),
		Removed: removed, Added: added, GetOwner: getOwner,
	}
	err := plan.AwaitCall(func(done func(*pb.Error)) { plan.Purges.Holds.ChangeUndoHolds(change, done) })
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED &&
		(plan.AwaitCall(plan.Access.RefreshRoles) != nil || plan.Access.GetRolesSequence(plan.user) != plan.rolesSequence) {
		return errJobChanged
	} else if err != nil {
		return fmt.Errorf("create the undo's hold: %w", err)
	}
	plan.hasStoredHolds = true
	return nil
}

// renewHolds restarts the timeout of a committed job.
func (plan *plan) renewHolds() error {
	var renewed []hold.UndoHold
	err := plan.checkCluster()
	holds, _ := plan.Purges.Holds.ListUndoHolds(plan.request.Id)
	for _, listed := range holds {
		err = cmp.Or(err, plan.authorizeSpans(listed.Span))
		renewed = append(renewed, hold.UndoHold{Span: listed.Span.GetKeySpan(), Timestamp: hlc.Timestamp(listed.Timestamp)})
	}
	if err != nil || len(renewed) == 0 {
		return err
	}
	return plan.storeHolds(nil, renewed)
}

// logHolds returns the highest GC threshold of span, once its shards have logged the job's holds.
func (plan *plan) logHolds(span keyspan.Span) (hlc.Timestamp, error) {
	return coroutine.AwaitResult(plan.Coroutine, func(done func(hlc.Timestamp, *pb.Error)) { plan.Purges.Holds.LogPolicy(span, done) })
}

// activateHold makes the shards log stored. If one has passed it, other holds replace it, which keep whatever is still readable.
func (plan *plan) activateHold(stored hold.UndoHold) error {
	threshold, err := plan.logHolds(stored.Span)
	if err != nil || threshold <= stored.Timestamp {
		return err
	} else if !plan.usesHistory() && !plan.request.AllowLostDeletes {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, "the hold's timestamp %d is below the GC threshold %d", stored.Timestamp, threshold)
	}
	holds, err := plan.planNarrowHolds(plan.listPassedSpans(stored.Span, threshold))
	holds = slices.Insert(holds, 0, hold.UndoHold{Span: stored.Span, Timestamp: threshold})
	if err == nil {
		err = plan.storeHolds([]hold.UndoHold{stored}, holds)
	}
	for _, added := range holds {
		if err == nil {
			threshold, err = plan.logHolds(added.Span)
		}
		if err == nil && threshold > added.Timestamp { // Two shards have merged meanwhile.
			return plan.activateHold(added)
		}
	}
	return err
}

// listPassedSpans returns, in key order, the distinct spans within bound of the purges whose as-of times are below threshold.
func (plan *plan) listPassedSpans(bound keyspan.Span, threshold hlc.Timestamp) (spans []heldSpan) {
	indexByBounds := map[[2]string]int{}
	for _, purge := range plan.purges {
		for _, span := range listSpans(purge) {
			if !plan.usesHistory() || getAsOf(purge) >= threshold || !bound.ContainsSpan(span) {
				continue
			}
			bounds := [2]string{string(span.Start), string(span.End)}
			if _, isFound := indexByBounds[bounds]; !isFound {
				indexByBounds[bounds], spans = len(spans), append(spans, heldSpan{Span: span})
			}
			listed := &spans[indexByBounds[bounds]]
			listed.timestamps = append(listed.timestamps, getAsOf(purge))
		}
	}
	slices.SortStableFunc(spans, func(left, right heldSpan) int { return bytes.Compare(left.Start, right.Start) })
	return spans
}

// planNarrowHolds bisects spans until one hold keeps all that is readable of each half.
func (plan *plan) planNarrowHolds(spans []heldSpan) ([]hold.UndoHold, error) {
	if len(spans) == 0 {
		return nil, nil
	}
	var keys []keyspan.Span
	oldest, newest := hlc.MaxTimestamp, hlc.Timestamp(0)
	for _, span := range spans {
		keys, oldest, newest = append(keys, span.Span), min(oldest, span.timestamps[0]), max(newest, slices.Max(span.timestamps))
	}
	hull := getHull(keyspan.Merge(keys))
	switch threshold, err := plan.logHolds(hull); {
	case err != nil || len(spans) == 1 && threshold > newest:
		return nil, err
	case len(spans) == 1 || threshold <= oldest:
		return []hold.UndoHold{{Span: hull, Timestamp: max(threshold, oldest)}}, nil
	}
	lower, err := plan.planNarrowHolds(spans[:len(spans)/2])
	if err != nil {
		return nil, err
	}
	upper, err := plan.planNarrowHolds(spans[len(spans)/2:])
	return append(lower, upper...), err
}

// dropUnheldPurges moves the purges whose rows the job's holds do not keep to the lost ones. It fails unless the user may read the others.
// One that left the history before its hold needs read-held, and any other stays readable under that hold.
func (plan *plan) dropUnheldPurges() error {
	if !plan.usesHistory() {
		return nil
	} else if err := plan.AwaitCall(plan.Purges.Holds.SyncPolicy); err != nil {
		return err
	}
	holds, err := plan.listReliableHolds()
	if err != nil {
		return err
	}
	var held []*pb.Purge
	isProbed := map[[2]string]bool{}
	for _, purge := range plan.purges {
		spans := listSpans(purge)
		if slices.ContainsFunc(spans, func(span keyspan.Span) bool {
			return !slices.ContainsFunc(holds, func(listed *pb.Hold) bool {
				return listed.Span.GetKeySpan().ContainsSpan(span) && hlc.Timestamp(listed.Timestamp) <= getAsOf(purge)
			})
		}) {
			plan.job.Undo.LostPurgeIds = append(plan.job.Undo.LostPurgeIds, purge.Id)
			continue
		}
		held = append(held, purge)
		for _, part := range plan.splitAtShards(spans) {
			if bounds := [2]string{string(part.spans[0].Start), string(part.spans[0].End)}; !isProbed[bounds] {
				isProbed[bounds], err = true, plan.probeRows(purge, part.spans[0])
			}
			if err != nil {
				return fmt.Errorf("read the rows of purge %s: %w", purge.Id, err)
			}
		}
	}
	plan.purges = held
	return nil
}

// listReliableHolds returns those holds of the job that each of their shards has logged in time. Another attempt may have left others.
func (plan *plan) listReliableHolds() (reliable []*pb.Hold, _ error) {
	holds, _ := plan.Purges.Holds.ListUndoHolds(plan.request.Id)
	for _, listed := range holds {
		if threshold, err := plan.logHolds(listed.Span.GetKeySpan()); err != nil {
			return nil, err
		} else if threshold <= hlc.Timestamp(listed.Timestamp) {
			reliable = append(reliable, listed)
		}
	}
	return reliable, nil
}

// probeRows reads as the user. A rate limit would only delay the commit.
func (plan *plan) probeRows(purge *pb.Purge, span keyspan.Span) error {
	scan := &pb.ScanRequest{Span: pb.NewSpan(span), ReadTimestamp: uint64(getAsOf(purge)), KeysOnly: true, Limit: 1}
	return plan.AwaitCall(func(done func(*pb.Error)) {
		plan.Coordinator.ServeClient(&pb.Request{Scan: scan, Principal: plan.user}, func(response *pb.Response) { done(response.Error) })
	})
}
