package backup

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A restore exempts only the purges that its request names. A mark says that some rows of a purge may have returned,
// not that all should: an undo may have covered one tenant of several, or have been abandoned.

// maxListedPurgeCount limits the purge IDs in a message.
const maxListedPurgeCount = 20

// laterPurges are those that commit after the restored time of one of their keys.
type laterPurges struct {
	// named are those that the restore undoes, oldest first.
	named []*shardpb.Receipt
	// unnamedIDs are the others that are marked undone, in ascending order.
	unnamedIDs []string
}

// omitMissingSpans describes a restore for IsLaterPurge, without the spans that have no base: they get no rows, so no purge can be undone in them.
// If there is one, the result lists all other keys as stale spans, which may overlap, and no purge is later than its source.
// staleSpans must be exact: the last result of limitStaleSpans may stand for both kinds. limitSpans is applied to each list of spans.
func omitMissingSpans(selected *pb.RestoreSource, staleSpans []*pb.StaleSpan, limitSpans func([]*pb.StaleSpan) []*pb.StaleSpan) *pb.Restore {
	var missing []keyspan.Span
	var earlier, present []*pb.StaleSpan
	for _, stale := range staleSpans {
		if stale.Timestamp == 0 {
			missing = append(missing, stale.Span.GetKeySpan())
		} else {
			earlier = append(earlier, stale)
		}
	}
	restore := &pb.Restore{Source: proto.CloneOf(selected)}
	if len(missing) > 0 {
		for _, span := range subtractSpans([]keyspan.Span{selected.Span.GetKeySpan()}, missing) {
			present = append(present, &pb.StaleSpan{Span: pb.NewSpan(span), Timestamp: selected.Timestamp})
		}
		restore.Source.Timestamp = uint64(hlc.MaxTimestamp)
	}
	restore.StaleSpans = slices.Concat(limitSpans(earlier), limitSpans(present))
	return restore
}

// isPurgeNamed reports whether selected, whose names are resolved, has the purge of receipt or its policy.
func isPurgeNamed(selected *pb.RestoreSource, receipt *shardpb.Receipt) bool {
	return slices.Contains(selected.UndonePurges, receipt.GetPurgeID()) ||
		receipt.PolicyId != "" && slices.Contains(selected.UndonePurges, receipt.PolicyId)
}

// getUndoName returns the name by which a restore can undo the purge of receipt, or "". Earlier releases accepted a policy's ID as a name.
func getUndoName(receipt *shardpb.Receipt) string {
	if _, isPolicyID := pb.ParsePolicyID(receipt.Name); isPolicyID {
		return ""
	}
	return receipt.Name
}

// visitReferences blocks. It passes each of the ledger's receipts above committedAfter to visit, with those of references that name it.
func (source *source) visitReferences(references []string, committedAfter uint64, visit func(*shardpb.Receipt, []string)) error {
	isReference := map[string]bool{}
	for _, reference := range references {
		isReference[reference] = reference != ""
	}
	return addURL(source.url, source.VisitReceipts(committedAfter, func(next *backuppb.LedgerReceipt) {
		candidates := []string{next.Receipt.GetPurgeID(), getUndoName(next.Receipt), next.Receipt.PolicyId}
		visit(next.Receipt, slices.DeleteFunc(candidates, func(candidate string) bool { return !isReference[candidate] }))
	}))
}

// resolvePurges blocks. It replaces each name in the restore's undone purges by the IDs of all later purges that have it:
// one that a recovery has given up shares its name with its repetition. Each reference needs a later purge.
func (source *source) resolvePurges(restore *pb.Restore) (later laterPurges, _ error) {
	references, lowest := restore.Source.UndonePurges, restore.GetLowestTimestamp()
	if len(references) == 0 && !slices.ContainsFunc(source.State.Marks, func(mark *backuppb.PurgeMark) bool {
		commit, _ := shardpb.ParsePurgeID(mark.PurgeId)
		return mark.State == pb.PurgeState_PURGE_STATE_UNDONE && uint64(commit) > lowest
	}) {
		return later, nil
	}
	// isResolved has the references of the receipts above lowest. The value is set for those of a later purge.
	isResolved, resolvedIDs, unnamedIDs := map[string]bool{}, map[string]bool{}, map[string]bool{}
	err := source.visitReferences(references, lowest, func(receipt *shardpb.Receipt, matches []string) {
		purgeID := receipt.GetPurgeID()
		if len(matches) == 0 && source.GetMarkedState(purgeID) != pb.PurgeState_PURGE_STATE_UNDONE {
			return
		}
		isLater := restore.IsLaterPurge(receipt.ToPurge())
		for _, reference := range matches {
			isResolved[reference] = isResolved[reference] || isLater
		}
		switch {
		case !isLater:
		case len(matches) == 0:
			unnamedIDs[purgeID] = true
		case slices.Contains(matches, receipt.PolicyId):
			later.named, resolvedIDs[receipt.PolicyId] = append(later.named, receipt), true
		default:
			later.named, resolvedIDs[purgeID] = append(later.named, receipt), true
		}
	})
	if err != nil {
		return later, err
	}
	for _, reference := range references {
		if isLater, isFound := isResolved[reference]; !isFound {
			return later, pb.NewInvalidError("the ledger has no purge %.200q that committed after timestamp %d; --at must precede a purge to undo it",
				reference, lowest)
		} else if !isLater {
			return later, pb.NewInvalidError("purge %.200q covers no key of the span to restore that is restored at an earlier time", reference)
		}
	}
	slices.SortFunc(later.named, func(left, right *shardpb.Receipt) int { return strings.Compare(left.GetPurgeID(), right.GetPurgeID()) })
	restore.Source.UndonePurges, later.unnamedIDs = slices.Sorted(maps.Keys(resolvedIDs)), slices.Sorted(maps.Keys(unnamedIDs))
	return later, nil
}

// checkStoppedPolicies fails if one of the current policies has made a named purge, and stoppedIDs lacks it.
func (later laterPurges) checkStoppedPolicies(current []*pb.RetentionPolicy, stoppedIDs []string) error {
	isRunning := map[string]bool{}
	for _, policy := range current {
		isRunning[policy.Id] = !slices.Contains(stoppedIDs, policy.Id)
	}
	for _, receipt := range later.named {
		if isRunning[receipt.PolicyId] {
			return pb.NewRunningPolicyError(receipt.GetPurgeID(), receipt.PolicyId)
		}
	}
	return nil
}

func (later laterPurges) listFirstUnnamedIDs() []string {
	return later.unnamedIDs[:min(len(later.unnamedIDs), maxListedPurgeCount)]
}

// resolveClusterUndo is resolvePurges for a cluster. That is restored only once, so the operator decides about each undone purge.
func (source *source) resolveClusterUndo(selected *pb.RestoreSource, staleSpans []*pb.StaleSpan) error {
	restore := omitMissingSpans(selected, staleSpans, slices.Clip)
	later, err := source.resolvePurges(restore)
	selected.UndonePurges = restore.Source.UndonePurges
	if err != nil {
		return err
	} else if len(later.unnamedIDs) > 0 && !selected.ApplyUndone {
		return pb.NewInvalidError("later purges of these keys are undone, but not named: %s (%d in all); pass --undo for each, "+
			"or for its policy, whose rows are to return, and --apply-undone to leave out the rows of the others",
			strings.Join(later.listFirstUnnamedIDs(), ", "), len(later.unnamedIDs))
	}
	return later.checkStoppedPolicies(source.ListRules(selected.Span.GetKeySpan()).Policies, selected.UndonePurges)
}

// findTimestampBefore blocks. It returns the timestamp just before the one purge in span that references name, or before
// the first run of that purge. It returns zero if they name none.
func (source *source) findTimestampBefore(references []string, span keyspan.Span) (uint64, error) {
	var named []*shardpb.Receipt
	err := source.visitReferences(references, 0, func(receipt *shardpb.Receipt, matches []string) {
		if len(matches) > 0 && receipt.ToPurge().OverlapsSpan(span) {
			named = append(named, receipt)
		}
	})
	if err != nil || len(named) == 0 {
		return 0, err
	}
	first := slices.MinFunc(named, func(left, right *shardpb.Receipt) int {
		return cmp.Compare(left.CommitTimestamp, right.CommitTimestamp)
	})
	for _, other := range named {
		if other != first && (other.Name == "" || other.Name != first.Name || other.Cutoff != first.Cutoff) {
			return 0, pb.NewInvalidError("--undo names %d purges, so --at is required; the first has committed just after --at %d",
				len(named), first.CommitTimestamp-1)
		}
	}
	return first.CommitTimestamp - 1, nil
}

// getRecoveredState returns the mark that the recoveries give purge in the ledger, or zero. That a shard may have evicted
// its ID is no reason for one, unless it precedes the attachment: every later undo has waited for the ledger.
func (service *Service) getRecoveredState(purge *pb.Purge) pb.PurgeState {
	history := service.Directory.GetRecoveries()
	state := history.GetPurgeState(purge)
	if state == pb.PurgeState_PURGE_STATE_UNDONE && !history.IsPurgeUndone(purge.Id) &&
		purge.CommitTimestamp > service.attachment.GetStatus().GetAttachedTimestamp() {
		return 0
	}
	return state
}
