package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	// maxListLength is the number of receipts in a page.
	maxListLength = 10_000
	// maxPrintedIDCount limits the purge IDs in a notice.
	maxPrintedIDCount = 20
)

// fileUndo undoes the targets of an import. It marks each once a dry run has accepted a row that the target covers and no seal does.
type fileUndo struct {
	*Importer
	loads  []*fileLoad
	marker targetMarker

	mutex   sync.Mutex
	pending []pendingTarget
	// markedIDs has the purges of the other targets. Its elements are immutable.
	markedIDs []string
}

// targetMarker makes the changes of a fileUndo.
type targetMarker interface {
	// checkTargets changes nothing, and fails if markTargets would for the pending ones.
	checkTargets(context.Context) error
	// holdHistory keeps the point deletes that the targets hide, which a load job does not.
	holdHistory(ctx context.Context, hasLoadJob bool) error
	// markTargets stops the targets' policies, marks their purges, and returns their IDs.
	markTargets(context.Context, []pendingTarget) ([]string, error)
	// finish takes the result of the import, and returns the command's.
	finish(context.Context, error) error
}

type pendingTarget struct {
	*UndoTarget
	// spans has the keys of the purges, and those of a current policy.
	spans []keyspan.Span
}

func (target pendingTarget) containsKey(key []byte) bool {
	index := sort.Search(len(target.spans), func(index int) bool { return target.spans[index].EndsAfter(key) })
	return index < len(target.spans) && target.spans[index].ContainsKey(key)
}

// coversRow reports whether the target can remove row in a load with options. A current policy can, whatever the row's origin.
func (target pendingTarget) coversRow(row client.Row, options client.LoadOptions) bool {
	if !target.containsKey(row.Key) {
		return false
	} else if options.FillsAbsentKeys && (row.Timestamp == 0 || row.Timestamp > options.AsOf) { // The row may precede any cutoff.
		return true
	}
	row.Timestamp = min(cmp.Or(row.Timestamp, options.DefaultOrigin, options.AsOf), options.AsOf)
	return len(target.policySpans) > 0 || slices.ContainsFunc(target.Purges, func(purge *pb.Purge) bool { return purge.HasRemoved(row.Key, uint64(row.Timestamp)) })
}

// planFileUndo changes nothing. It drops the purges of targets that can remove no row of loads.
// A current policy stays a target without purges, because it would remove the loaded rows again.
func (importer *Importer) planFileUndo(ctx context.Context, targets []*UndoTarget, loads []*fileLoad) (*fileUndo, error) {
	undo := &fileUndo{Importer: importer, loads: loads}
	if undo.marker = (legacyMarker{undo}); importer.HasUndoJobs() {
		undo.marker = &jobMarker{fileUndo: undo}
	}
	for _, target := range targets {
		description := target.describe()
		err := undo.findPolicySpan(ctx, target)
		if err != nil {
			return nil, err
		}
		target.Purges = slices.DeleteFunc(target.Purges, func(purge *pb.Purge) bool { return !undo.isRelevant(purge) })
		spans := keyspan.Merge(append(target.ListSpans(), target.policySpans...))
		if len(spans) == 0 {
			importer.PrintNotice("%s lies outside the exported keys or precedes the as-of time, so it is not marked undone.", description)
			continue
		}
		index := len(undo.pending)
		if target.PolicyID != "" { // Stopping it may be denied, so that precedes the other marks.
			index = 0
		}
		undo.pending = slices.Insert(undo.pending, index, pendingTarget{target, spans})
	}
	if count := len(undo.listAllIDs()); count > pb.MaxUndonePurgeCount {
		return nil, newInputError("--undo names %d purges, above the limit of %d", count, pb.MaxUndonePurgeCount)
	}
	return undo, undo.marker.checkTargets(ctx)
}

// findPolicySpan sets the policySpans of target if it names a current policy that overlaps a file. Only some shards have its purges.
func (undo *fileUndo) findPolicySpan(ctx context.Context, target *UndoTarget) error {
	if target.PolicyID == "" {
		return nil
	}
	policy, err := undo.findPolicy(ctx, target.PolicyID, GetHull(target.ListSpans()))
	if policy == nil {
		return err
	}
	span := keyspan.Span{Start: policy.Span.Start, End: policy.Span.End}
	if slices.ContainsFunc(undo.loads, func(load *fileLoad) bool { return load.span.Overlaps(span) }) {
		target.policySpans = []keyspan.Span{span}
	}
	return nil
}

func (target *UndoTarget) describe() string {
	if target.PolicyID != "" {
		return "Each purge of " + target.PolicyID
	}
	return "Purge " + target.Purges[len(target.Purges)-1].Id
}

// isRelevant reports whether purge may keep a row of the files from being loaded.
func (undo *fileUndo) isRelevant(purge *pb.Purge) bool {
	return slices.ContainsFunc(undo.loads, func(load *fileLoad) bool {
		return purge.OverlapsSpan(load.span) && (load.options.FillsAbsentKeys || client.Timestamp(purge.CommitTimestamp) > load.options.AsOf)
	})
}

// listAllIDs returns the distinct purges of all targets. The caller holds mutex, or is the only goroutine.
func (undo *fileUndo) listAllIDs() []string {
	purgeIDs := slices.Clone(undo.markedIDs)
	for _, target := range undo.pending {
		for _, purge := range target.Purges {
			purgeIDs = append(purgeIDs, purge.Id)
		}
	}
	slices.Sort(purgeIDs)
	return slices.Compact(purgeIDs)
}

// findHeldSpans returns the keys of targets whose point deletes the files need, and the oldest of those files, or nil.
func (undo *fileUndo) findHeldSpans(targets ...pendingTarget) (spans []keyspan.Span, oldest *fileLoad) {
	for _, load := range undo.loads {
		for _, target := range targets {
			for _, span := range target.ListSpans() {
				if held := span.Intersect(load.span); !held.IsEmpty() && !load.options.FillsAbsentKeys && !load.options.AllowsLostDeletes {
					spans = append(spans, held)
					if oldest == nil || load.options.AsOf < oldest.options.AsOf {
						oldest = load
					}
				}
			}
		}
	}
	return keyspan.Merge(spans), oldest
}

// checkHoldFailure returns nil if the import may continue without the hold for oldest, which err has refused.
func (undo *fileUndo) checkHoldFailure(err error, oldest *fileLoad, hasLoadJob bool) error {
	switch {
	case err == nil || errors.Is(err, client.ErrBelowGCThreshold) && hasLoadJob: // The job suffices for a purge whose cutoff precedes it.
	case errors.Is(err, ErrHoldDenied) || errors.Is(err, client.ErrPermissionDenied): // The files keep the rows for a rerun.
		undo.PrintNotice("The undo has no hold of some rows, and fails if they leave the history: %v", err)
	default:
		return fmt.Errorf("%s: %w", oldest.name, oldest.addRemedy(err))
	}
	return nil
}

// loadRows is a loadFunc.
func (undo *fileUndo) loadRows(ctx context.Context, rows []client.Row, options client.LoadOptions) (_ client.LoadResult, err error) {
	options.UndonePurgeIDs, err = undo.markCoveringTargets(ctx, rows, options)
	if err != nil {
		return client.LoadResult{}, err
	}
	return undo.Cluster.Load(ctx, rows, options)
}

// markCoveringTargets marks the targets that rows need, and returns the IDs of all purges that are marked by then.
func (undo *fileUndo) markCoveringTargets(ctx context.Context, rows []client.Row, options client.LoadOptions) ([]string, error) {
	undo.mutex.Lock()
	defer undo.mutex.Unlock()
	isCovering := func(target pendingTarget) bool {
		return slices.ContainsFunc(rows, func(row client.Row) bool { return target.coversRow(row, options) })
	}
	if !slices.ContainsFunc(undo.pending, isCovering) {
		return undo.markedIDs, nil
	}
	options.IsDryRun, options.UndonePurgeIDs = true, undo.listAllIDs()
	result, err := undo.Cluster.Load(ctx, rows, options)
	if err != nil {
		return nil, err
	}
	rows = listUnsealedRows(rows, result.Results)
	var covering, others []pendingTarget
	for _, target := range undo.pending {
		if isCovering(target) {
			covering = append(covering, target)
		} else {
			others = append(others, target)
		}
	}
	purgeIDs, err := undo.marker.markTargets(ctx, covering)
	if err != nil {
		return nil, err
	}
	undo.markedIDs, undo.pending = slices.Compact(slices.Sorted(slices.Values(append(purgeIDs, undo.markedIDs...)))), others
	return undo.markedIDs, nil
}

// listUnsealedRows returns the rows whose keys are not sealed. Of a repeated key, only one row has that result.
func listUnsealedRows(rows []client.Row, results []pb.LoadResult) []client.Row {
	isSealed := map[string]bool{}
	for index, result := range results {
		if result == pb.LoadResult_LOAD_RESULT_SEALED {
			isSealed[string(rows[index].Key)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row client.Row) bool { return isSealed[string(row.Key)] })
}

// printNotices runs after the last load of a successful import.
func (undo *fileUndo) printNotices(ctx context.Context, progress Progress) {
	for _, target := range undo.pending {
		undo.PrintNotice("%s covers no unsealed row of the files, so it is not marked undone.", target.describe())
	}
	if progress.Purged > 0 {
		undo.printUnnamedPurges(ctx)
	}
}

// printUnnamedPurges names the recent purges that may have left rows out, although their state suggests that they no longer apply.
func (undo *fileUndo) printUnnamedPurges(ctx context.Context) {
	var spans []keyspan.Span
	options := client.ListPurgesOptions{CommittedAfter: hlc.MaxTimestamp, Limit: maxListLength}
	for _, load := range undo.loads {
		spans, options.CommittedAfter = append(spans, load.span), min(options.CommittedAfter, load.options.AsOf)
	}
	hull := convertSpan(GetHull(spans))
	options.Span = &hull
	page, _ := undo.Cluster.ListPurges(ctx, options) // The import has succeeded, and its user may lack the right to this.
	var purgeIDs []string
	for _, purge := range page.GetPurges() {
		if isMarked(purge) && undo.isRelevant(purge) && !slices.Contains(undo.markedIDs, purge.Id) {
			purgeIDs = append(purgeIDs, purge.Id)
		}
	}
	undo.PrintUnnamedPurges(purgeIDs)
}

// PrintUnnamedPurges tells the operator that purgeIDs apply to a load, unless there are none.
func (importer *Importer) PrintUnnamedPurges(purgeIDs []string) {
	if len(purgeIDs) > 0 {
		importer.PrintNotice("These purges are undone or given up, but leave their rows out unless --undo names them: %s.", FormatIDs(purgeIDs))
	}
}

// FormatIDs lists the first of purgeIDs.
func FormatIDs(purgeIDs []string) string {
	text := strings.Join(purgeIDs[:min(len(purgeIDs), maxPrintedIDCount)], ", ")
	if len(purgeIDs) > maxPrintedIDCount {
		text += fmt.Sprintf(" and %d more", len(purgeIDs)-maxPrintedIDCount)
	}
	return text
}
