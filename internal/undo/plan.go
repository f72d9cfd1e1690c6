package undo

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/coroutine"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// receiptPageBytes limits the receipts that a listing holds at once.
const receiptPageBytes = 4 << 20

// plan resolves and checks a valid request, and fills in its job.
type plan struct {
	task
	user    string
	request *pb.UndoRequest
	job     *storedJob
	// purges are oldest first.
	purges    []*pb.Purge
	policyIDs []string
	// restoredTimestamp is the lowest time at which a repository has the rows.
	restoredTimestamp hlc.Timestamp
	// rolesSequence is the oldest version of the roles that the checks have used.
	rolesSequence uint64
	// preconditions are those of the marks.
	preconditions  []*pb.Precondition
	hasStoredHolds bool
}

func newPlan(task task, user string, request *pb.UndoRequest) *plan {
	job := newPreparedJob(request.Id, user)
	job.Request = request
	return &plan{task: task, user: user, request: request, job: job, policyIDs: listPolicyIDs(request)}
}

func listPolicyIDs(request *pb.UndoRequest) []string {
	return slices.DeleteFunc(slices.Concat(request.PolicyIds, request.Repository.GetUndonePurges()), func(reference string) bool {
		_, isPolicy := pb.ParsePolicyID(reference)
		return !isPolicy
	})
}

func (plan *plan) usesHistory() bool {
	return plan.request.Repository == nil && plan.request.ClientRows == nil
}

func runInOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// checkRequest changes nothing.
func (plan *plan) checkRequest() error {
	err := runInOrder(plan.checkCluster, plan.resolvePurges, plan.findPolicies, plan.checkMarks)
	plan.job.Undo.PurgeIds = listIDs(plan.purges)
	return err
}

func (plan *plan) checkAndHold() error {
	err := runInOrder(plan.checkRequest, plan.holdHistory)
	plan.job.Undo.PurgeIds = listIDs(plan.purges)
	return err
}

func (plan *plan) checkCluster() error {
	if err := plan.AwaitCall(plan.Backups.SyncRestore); err != nil {
		return err
	} else if refusal := plan.Backups.CheckNoRestore(); refusal != nil {
		return refusal
	} else if access.IsUnrestricted(plan.user) {
		return nil
	}
	err := plan.AwaitCall(plan.Access.RefreshRoles)
	plan.rolesSequence = plan.Access.GetRolesSequence(plan.user)
	return err
}

// authorize calls check with the node's roles, unless the user is unrestricted.
func (plan *plan) authorize(check func(*security.Policy) *pb.Error) error {
	if access.IsUnrestricted(plan.user) {
		return nil
	}
	policy, failure := plan.Access.GetPolicy(plan.user)
	if failure == nil {
		failure = check(policy)
	}
	if failure != nil {
		return failure
	}
	return nil
}

func (plan *plan) authorizeSpans(spans ...*pb.Span) error {
	return plan.authorize(func(policy *security.Policy) *pb.Error { return policy.AuthorizeUndo(plan.user, spans) })
}

func (plan *plan) resolvePurges() (err error) {
	purgeIDs := plan.request.PurgeIds
	if plan.request.Repository != nil {
		if purgeIDs, err = plan.resolveRepository(); err != nil {
			return err
		}
	}
	if plan.purges, err = plan.readPurges(purgeIDs); err != nil {
		return err
	}
	if err := plan.authorizePurges(plan.purges); err != nil || len(plan.policyIDs) == 0 || plan.request.Repository != nil {
		return err
	}
	// The caller's listing may have missed a purge that was in flight, and whose timestamp is below those that it names.
	after := plan.getHistoryStart()
	if len(plan.purges) > 0 {
		after = min(after, getAsOf(plan.purges[0]))
	}
	if plan.job.ListedAfter = uint64(max(after, plan.getFirstPolicyTimestamp())); !plan.usesHistory() {
		plan.job.ListedAfter = max(plan.job.ListedAfter, plan.request.ClientRows.AsOf)
	}
	later, err := plan.listPolicyPurges(purgeIDs)
	plan.purges = sortPurges(append(plan.purges, later...))
	return err
}

func (plan *plan) getHistoryStart() hlc.Timestamp {
	return plan.Clock.GetPhysicalTime().Add(-plan.Purges.Holds.GetRetention().History)
}

func (plan *plan) getFirstPolicyTimestamp() hlc.Timestamp {
	first := hlc.MaxTimestamp
	for _, policyID := range plan.policyIDs {
		commit, _ := pb.ParsePolicyID(policyID)
		first = min(first, commit)
	}
	return first
}

// resolveRepository makes the dry run of a live restore, and returns its purges.
func (plan *plan) resolveRepository() ([]string, error) {
	err := plan.authorize(func(policy *security.Policy) *pb.Error {
		return policy.AuthorizeLevel(plan.user, security.LevelAdmin, pb.Backups_RestoreSpan_FullMethodName)
	})
	if err != nil {
		return nil, err
	}
	request := &pb.RestoreSpanRequest{Source: proto.CloneOf(plan.request.Repository), AllowLostDeletes: plan.request.AllowLostDeletes, IsDryRun: true}
	response, err := coroutine.AwaitResult(plan.Coroutine, func(done func(*pb.RestoreSpanResponse, *pb.Error)) {
		plan.Backups.RestoreSpan(plan.user, nil, request, done)
	})
	if err != nil {
		return nil, err
	}
	plan.restoredTimestamp = hlc.Timestamp(response.Restore.GetLowestTimestamp())
	return response.Restore.Source.UndonePurges, nil
}

// readPurges returns distinct purges, oldest first.
func (task task) readPurges(purgeIDs []string) (purges []*pb.Purge, _ error) {
	for _, purgeID := range slices.Compact(slices.Sorted(slices.Values(purgeIDs))) {
		if _, isValid := shardpb.ParsePurgeID(purgeID); !isValid {
			return nil, pb.NewInvalidError("purge_ids has %.64q, expected a purge ID", purgeID)
		}
		found, err := coroutine.AwaitResult(task.Coroutine, func(done func(*shardpb.Receipt, *pb.Error)) {
			task.Purges.Receipts.FindReceipt(purgeID, done)
		})
		if err != nil {
			return nil, err
		} else if found == nil {
			return nil, pb.NewInvalidError("no receipt has the ID %s", purgeID)
		}
		purges = append(purges, found.ToPurge())
	}
	return purges, nil
}

func (plan *plan) authorizePurges(purges []*pb.Purge) error {
	for _, purge := range purges {
		if err := plan.authorizeSpans(purge.ListCoveredSpans()...); err != nil {
			return fmt.Errorf("undo purge %s: %w", purge.Id, err)
		}
	}
	return nil
}

// listPolicyPurges returns the acknowledged purges of the policies that can remove the job's rows, except for knownIDs.
func (plan *plan) listPolicyPurges(knownIDs []string) (purges []*pb.Purge, _ error) {
	if err := plan.AwaitCall(plan.Coordinator.WaitForReceipts); err != nil {
		return nil, err
	}
	catalog := receipt.Catalog{ServeSystem: func(_ context.Context, request *pb.Request) (*pb.Response, error) { return plan.serveSystem(request) }}
	for after := hlc.Timestamp(plan.job.ListedAfter); after < hlc.MaxTimestamp && len(purges) <= pb.MaxUndonePurgeCount; {
		receipts, through, err := catalog.ListNewReceipts(context.Background(), after, func(string) bool { return false }, receiptPageBytes)
		if err != nil {
			return nil, err
		}
		for _, found := range receipts {
			if hlc.Timestamp(found.CommitTimestamp) <= through && slices.Contains(plan.policyIDs, found.PolicyId) &&
				!slices.Contains(knownIDs, found.GetPurgeID()) && len(plan.clipSpans(listSpans(found.ToPurge()))) > 0 {
				purges = append(purges, found.ToPurge())
			}
		}
		after = through
	}
	purges = sortPurges(purges)
	return purges, plan.authorizePurges(purges)
}

// clipSpans returns the part of spans in which the source can have rows, merged.
func (plan *plan) clipSpans(spans []keyspan.Span) (clipped []keyspan.Span) {
	if plan.usesHistory() {
		return keyspan.Merge(spans)
	}
	bounds := plan.request.ClientRows.GetSpans()
	if plan.request.Repository != nil {
		bounds = []*pb.Span{plan.request.Repository.Span}
	}
	for left, right := keyspan.Merge(spans), keyspan.Merge(pb.ConvertSpans(bounds)); len(left) > 0 && len(right) > 0; {
		if left[0].Overlaps(right[0]) {
			clipped = append(clipped, left[0].Intersect(right[0]))
		}
		if !left[0].IsUnbounded() && right[0].EndsAfter(left[0].End) {
			left = left[1:]
		} else {
			right = right[1:]
		}
	}
	return clipped
}

// findPolicies records the named policies that are current. It fails if another one would remove the rows again.
func (plan *plan) findPolicies() error {
	spans := listSpans(slices.DeleteFunc(slices.Clone(plan.purges), func(purge *pb.Purge) bool { return purge.PolicyId == "" })...)
	if len(plan.policyIDs) > 0 && !plan.usesHistory() {
		spans = keyspan.Merge(append(spans, plan.clipSpans([]keyspan.Span{{}})...))
	}
	if len(spans) == 0 {
		return nil
	}
	policies, err := plan.listPolicies(getHull(spans))
	for _, policy := range policies {
		purgeIndex := slices.IndexFunc(plan.purges, func(purge *pb.Purge) bool { return purge.PolicyId == policy.Id })
		switch isNamed := slices.Contains(plan.policyIDs, policy.Id); {
		case err != nil:
		case !isNamed && purgeIndex >= 0:
			err = pb.NewRunningPolicyError(plan.purges[purgeIndex].Id, policy.Id)
		case isNamed && len(plan.clipSpans([]keyspan.Span{policy.Span.GetKeySpan()})) > 0:
			err = plan.addPolicy(policy)
		}
	}
	return err
}

func (plan *plan) addPolicy(policy *pb.RetentionPolicy) error {
	stop := &pb.WriteRequest{SealChange: &pb.SealChange{Span: policy.Span, Retention: &pb.RetentionChange{Span: policy.Span}}}
	err := plan.authorize(func(roles *security.Policy) *pb.Error {
		if roles.AuthorizeRequest(plan.user, &pb.Request{Write: stop}) != nil { // That message has the policy's keys.
			return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "user %q may not stop the policy %s", plan.user, policy.Id)
		}
		return nil
	})
	if err == nil && plan.usesHistory() { // The policy can purge any of its keys until it stops.
		err = plan.authorizeSpans(policy.Span)
	}
	job := plan.job
	job.PolicySpans = append(job.PolicySpans, policy.Span)
	job.Undo.Policies = append(job.Undo.Policies, &pb.RetentionPolicy{Id: policy.Id, KeepSeconds: policy.KeepSeconds, Timestamp: policy.Timestamp})
	return err
}

func (task task) listPolicies(span keyspan.Span) ([]*pb.RetentionPolicy, error) {
	return coroutine.AwaitResult(task.Coroutine, func(done func([]*pb.RetentionPolicy, *pb.Error)) {
		task.Coordinator.ListAllRetention(span, done)
	})
}

// checkMarks fails if a mark would exempt other purges too, or if the loads would be refused or wait in vain for the ledger.
func (plan *plan) checkMarks() error {
	if len(plan.purges) > pb.MaxUndonePurgeCount {
		return pb.NewInvalidError("the undo has more purges than the %d that one load can undo", pb.MaxUndonePurgeCount)
	} else if plan.request.Repository != nil { // Its dry run has waited for the ledger.
		return nil
	} else if err := plan.prepareMarks(plan.purges); err != nil {
		return err
	}
	otherIDs := plan.job.Undo.OtherUndoneIds
	for index, purge := range plan.purges {
		if !plan.usesHistory() || len(plan.purges)-index+len(otherIDs) <= pb.MaxUndonePurgeCount {
			break
		} else if count := len(listExemptIDs(purge, plan.purges, otherIDs)); count > pb.MaxUndonePurgeCount {
			return pb.NewInvalidError("the rows of purge %s need %d undone purges, above the limit of %d; export them with --at %d, "+
				"and import parts of their span with --undo", purge.Id, count, pb.MaxUndonePurgeCount, getAsOf(purge))
		}
	}
	return plan.AwaitCall(plan.Backups.CheckLedger)
}

// prepareMarks adds the preconditions of the marks of purges, and the undone purges that cover their rows.
func (plan *plan) prepareMarks(purges []*pb.Purge) error {
	undo := plan.job.Undo
	for _, purge := range purges {
		policyID := purge.PolicyId
		if !slices.Contains(plan.policyIDs, policyID) {
			policyID = ""
		}
		err := plan.AwaitCall(func(done func(*pb.Error)) {
			plan.Purges.Receipts.PrepareMark(purge, policyID, func(undoneIDs []string, unreplaced *pb.Precondition, failure *pb.Error) {
				undo.OtherUndoneIds = slices.Compact(slices.Sorted(slices.Values(append(undoneIDs, undo.OtherUndoneIds...))))
				if unreplaced != nil && !slices.ContainsFunc(plan.preconditions, func(other *pb.Precondition) bool { return proto.Equal(other, unreplaced) }) {
					plan.preconditions = append(plan.preconditions, unreplaced)
				}
				done(failure)
			})
		})
		if err != nil {
			return err
		}
	}
	ownIDs := slices.Concat(undo.PurgeIds, listIDs(purges))
	undo.OtherUndoneIds = slices.DeleteFunc(undo.OtherUndoneIds, func(purgeID string) bool { return slices.Contains(ownIDs, purgeID) })
	if maxCount := pb.MaxPreconditionCount - 2; len(plan.preconditions) > maxCount {
		return pb.NewInvalidError("purge_ids has purges of %d spans of retention policies, above the limit of %d; name the policies", len(plan.preconditions), maxCount)
	}
	return nil
}

// addLaterPurges adds the purges that the stopped policies of a committed job have made since its listing, and returns their IDs.
func (plan *plan) addLaterPurges() (addedIDs []string, err error) {
	undo := plan.job.Undo
	if plan.request.Repository != nil {
		addedIDs, err = plan.resolveRepository()
		addedIDs = slices.DeleteFunc(addedIDs, func(purgeID string) bool { return slices.Contains(undo.PurgeIds, purgeID) })
	} else if plan.purges, err = plan.listPolicyPurges(slices.Concat(undo.PurgeIds, undo.LostPurgeIds)); err == nil {
		err = runInOrder(plan.dropUnheldPurges, func() error { return plan.prepareMarks(plan.purges) })
		addedIDs = listIDs(plan.purges)
	}
	if err == nil {
		undo.PurgeIds = slices.Sorted(slices.Values(append(undo.PurgeIds, addedIDs...)))
	}
	return addedIDs, err
}

// listExemptIDs returns the purges that remove none of the rows which the history has for purge.
func listExemptIDs(purge *pb.Purge, own []*pb.Purge, otherIDs []string) (purgeIDs []string) {
	hull := getHull(listSpans(purge))
	for _, other := range own {
		if other.CommitTimestamp >= purge.CommitTimestamp && other.OverlapsSpan(hull) {
			purgeIDs = append(purgeIDs, other.Id)
		}
	}
	for _, otherID := range otherIDs {
		if commit, _ := shardpb.ParsePurgeID(otherID); commit > getAsOf(purge) {
			purgeIDs = append(purgeIDs, otherID)
		}
	}
	return purgeIDs
}

// getAsOf returns the last timestamp at which the rows of purge are visible.
func getAsOf(purge *pb.Purge) hlc.Timestamp { return hlc.Timestamp(purge.CommitTimestamp - 1) }

func sortPurges(purges []*pb.Purge) []*pb.Purge {
	slices.SortFunc(purges, func(left, right *pb.Purge) int { return strings.Compare(left.Id, right.Id) })
	return slices.CompactFunc(purges, func(left, right *pb.Purge) bool { return left.Id == right.Id })
}

func listIDs(purges []*pb.Purge) (purgeIDs []string) {
	for _, purge := range purges {
		purgeIDs = append(purgeIDs, purge.Id)
	}
	return purgeIDs
}

// listSpans returns the spans and keys of purges, disjoint and in key order.
func listSpans(purges ...*pb.Purge) (spans []keyspan.Span) {
	for _, purge := range purges {
		spans = append(spans, pb.ConvertSpans(purge.ListCoveredSpans())...)
	}
	return keyspan.Merge(spans)
}

// getHull takes disjoint spans in key order.
func getHull(spans []keyspan.Span) keyspan.Span {
	return keyspan.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
}
