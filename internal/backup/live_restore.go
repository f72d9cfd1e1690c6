package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// livePageCount limits the rows of one RestoreSpan, in units of Tuning.PageBytes.
const livePageCount = 64

// liveRestore is one call of RestoreSpan.
type liveRestore struct {
	*task
	user    string
	request *pb.RestoreSpanRequest
	// selected is the request's source, validated.
	selected *pb.RestoreSource
	source   *source
	// part has the first keys that remain.
	part     *backuppb.RestorePart
	response *pb.RestoreSpanResponse
	// surveyFailure is that of a shard outside the span, which may have the receipt of a purge that the ledger lacks.
	surveyFailure *pb.Error
	// recentPurges has, by ID, the purges that selected names, and that the ledger may have lacked before its sync.
	recentPurges map[string]*pb.Purge
}

// RestoreSpan loads the first rows of a span for user, as of the time at which the repository has them.
// fence, unless it is nil, is the precondition of its marks.
func (service *Service) RestoreSpan(user string, fence *pb.Precondition, request *pb.RestoreSpanRequest,
	done func(*pb.RestoreSpanResponse, *pb.Error),
) {
	serveCall(service, done, func(task *task) (*pb.RestoreSpanResponse, error) {
		live := &liveRestore{task: task, user: user, request: request, response: newSpanResponse()}
		var err error
		if len(request.ResumeKey) == 0 {
			err = runInOrder(live.validateRequest, live.planFirstPage, func() error { return live.markUndone(fence) })
		} else {
			err = runInOrder(live.validateRequest, live.planLaterPage)
		}
		switch {
		case err != nil:
		case request.IsDryRun:
			err = live.checkRows(live.response)
		default:
			err = live.loadPage()
		}
		return live.response, err
	})
}

// LoadSpanPage is RestoreSpan for a source that a dry run has returned, and whose purges are marked. Its span may be narrower.
func (service *Service) LoadSpanPage(user string, request *pb.RestoreSpanRequest, done func(*pb.RestoreSpanResponse, *pb.Error)) {
	serveCall(service, done, func(task *task) (*pb.RestoreSpanResponse, error) {
		live := &liveRestore{task: task, user: user, request: request, response: newSpanResponse()}
		err := runInOrder(live.validateRequest, live.planLaterPage, live.loadPage)
		return live.response, err
	})
}

func (live *liveRestore) loadPage() error {
	return live.loadPart(live.response, func(chunk *pb.LoadRequest) (bool, error) {
		chunk.FenceTimestamp = live.request.FenceTimestamp
		err := live.loadRows(chunk, []keyspan.Span{{}}, live.response)
		return live.response.ResumeKey != nil, err
	})
}

func newSpanResponse() *pb.RestoreSpanResponse {
	return &pb.RestoreSpanResponse{ResultCounts: make([]uint64, pb.LoadResult_LOAD_RESULT_SEALED+1)}
}

func (live *liveRestore) validateRequest() (err error) {
	live.selected, err = live.validateSource(live.request.Source)
	switch status, selected, resumeKey := live.attachment.GetStatus(), live.selected, live.request.ResumeKey; {
	case err != nil:
		return err
	case selected.Span == nil || len(resumeKey) > 0 && !selected.Span.GetKeySpan().ContainsKey(resumeKey):
		return pb.NewInvalidError("source.span is unset, or does not contain resume_key")
	case selected.AllowMissing:
		return pb.NewInvalidError("a live restore does not take allow_missing; choose a span that has a base")
	case status.GetRepository().GetUrl() != selected.Url || status.IsFenced:
		return pb.NewInvalidError("only the writer of %s knows the deletions that a live restore must apply", selected.Url)
	}
	return nil
}

// planPage sets part and response.Restore from source.
func (live *liveRestore) planPage(remaining *pb.RestoreSource) error {
	return live.runBlocking(func() error {
		described, plan, err := live.source.planRestore(remaining)
		if err == nil {
			live.response.Restore, live.part = described, plan.Parts[0]
		}
		return err
	})
}

// waitForReceipts lets the shards publish the receipts of the acknowledged purges of the selected span. Any shard may be the
// home of one, but only those of the span must answer.
func (live *liveRestore) waitForReceipts() error {
	span := live.selected.Span.GetKeySpan()
	highest, err := awaitResult(live.task, func(done func(hlc.Timestamp, *pb.Error)) { live.Coordinator.FindHighestTimestamp(span, done) })
	if err != nil {
		return err
	}
	for _, surveyed := range live.surveyShards(highest) {
		if surveyed.Error != nil && surveyed.Span.Overlaps(span) {
			return surveyed.Error
		}
		live.surveyFailure = cmp.Or(live.surveyFailure, surveyed.Error)
	}
	return nil
}

// listRecentPurges sets recentPurges. A sync of the ledger promises its marks, and not its receipts.
func (live *liveRestore) listRecentPurges() error {
	live.recentPurges = map[string]*pb.Purge{}
	catalog, isListed := live.newReceiptCatalog(), map[string]bool{}
	for after := hlc.Timestamp(live.attachment.GetStatus().GetRepository().GetLedgerTimestamp()); after < hlc.MaxTimestamp; {
		receipts, through, err := catalog.ListNewReceipts(live.ctx, after, func(purgeID string) bool { return isListed[purgeID] },
			segmentPageCount*live.Tuning.PageBytes)
		if err != nil {
			return err
		}
		for _, receipt := range receipts {
			isListed[receipt.GetPurgeID()] = true
			if name := getUndoName(receipt); isPurgeNamed(live.selected, receipt) || name != "" && slices.Contains(live.selected.UndonePurges, name) {
				live.recentPurges[receipt.GetPurgeID()] = receipt.ToPurge()
			}
		}
		after = through
	}
	return nil
}

// checkRecentPurges fails unless later has each of recentPurges that the restore must undo.
func (live *liveRestore) checkRecentPurges(later laterPurges) error {
	for _, receipt := range later.named {
		delete(live.recentPurges, receipt.GetPurgeID())
	}
	for _, purgeID := range slices.Sorted(maps.Keys(live.recentPurges)) {
		if live.response.Restore.IsLaterPurge(live.recentPurges[purgeID]) {
			return fmt.Errorf("the ledger of %s does not have purge %s yet; see 'tidemark status': %s",
				live.selected.Url, purgeID, live.attachment.GetStatus().GetError())
		}
	}
	return nil
}

func (live *liveRestore) planFirstPage() (err error) {
	selected := live.selected
	if len(selected.UndonePurges) > 0 { // The ledger resolves them.
		err = runInOrder(live.waitForReceipts, live.listRecentPurges, live.checkLedger)
	}
	if err == nil {
		live.source, err = live.loadSharedSource(selected.Url, true)
	}
	// Without change files, only the time of a base can be restored.
	if err == nil && len(selected.UndonePurges) > 0 && selected.Timestamp == 0 && live.source.State.Summary.Schedule.GetEverySeconds() > 0 {
		err = live.runBlocking(func() (err error) {
			selected.Timestamp, err = live.source.findTimestampBefore(selected.UndonePurges, selected.Span.GetKeySpan())
			if err != nil {
				return err
			} else if failure := live.source.CheckWriterHistory(selected.Span.GetKeySpan(), selected.Timestamp); failure != nil {
				return addURL(selected.Url, failure)
			}
			return nil
		})
		if err == nil {
			err = live.waitForChangeFiles()
		}
	}
	if err != nil {
		return err
	}
	return runInOrder(func() error { return live.planPage(selected) }, live.resolvePurges)
}

// waitForChangeFiles reloads source until the coverage of the selected span reaches its timestamp, which may be seconds old.
func (live *liveRestore) waitForChangeFiles() error {
	selected, deadline := live.selected, live.Loop.GetMonotonicTime()+repository.MaxLag
	for {
		var isBehind bool
		err := live.runBlocking(func() error {
			isBehind = repository.IsCoveragePending(live.source.State.Catalog, selected.Span.GetKeySpan(), selected.Timestamp)
			return nil
		})
		switch isLate := live.Loop.GetMonotonicTime() >= deadline; {
		case err != nil || !isBehind || isLate && (selected.AllowStale || live.source.damage != nil):
			return err
		case isLate:
			return pb.NewInvalidError("after %v, the change files of %s still end before the purge's commit timestamp %d; see 'tidemark status', "+
				"and repeat the command. An earlier --at omits the puts after that time", repository.MaxLag, selected.Url, selected.Timestamp+1)
		}
		live.sleep(live.Tuning.LedgerInterval / 2)
		if live.source, err = live.loadSharedSource(selected.Url, true); err != nil {
			return err
		}
	}
}

// resolvePurges leaves only purge IDs in the response's source, which are what a load takes.
func (live *liveRestore) resolvePurges() error {
	var later laterPurges
	described := live.response.Restore
	err := live.runBlocking(func() (err error) {
		later, err = live.source.resolvePurges(described)
		return err
	})
	if isPermanent(err) && live.surveyFailure != nil {
		return fmt.Errorf("%w; the ledger may lack the purges of a shard that has not answered: %s", err, live.surveyFailure.Message)
	} else if err != nil {
		return err
	} else if err := live.checkRecentPurges(later); err != nil {
		return err
	} else if len(later.named) > pb.MaxUndonePurgeCount {
		return pb.NewInvalidError("undone_purges names %d purges, above the limit of %d", len(later.named), pb.MaxUndonePurgeCount)
	}
	var stoppedIDs []string
	if live.request.IsDryRun { // The caller stops the named policies next.
		stoppedIDs = described.Source.UndonePurges
	}
	described.Source.UndonePurges, live.response.UnnamedPurgeIds = nil, later.listFirstUnnamedIDs()
	var policySpans []*pb.Span
	for _, receipt := range later.named {
		described.Source.UndonePurges = append(described.Source.UndonePurges, receipt.GetPurgeID())
		if receipt.PolicyId != "" {
			policySpans = append(policySpans, receipt.Spans...)
		}
	}
	if len(policySpans) == 0 {
		return nil
	}
	current, err := live.listPolicies(shardpb.GetHull(shardpb.MergeSpans(policySpans)).Intersect(live.selected.Span.GetKeySpan()))
	return cmp.Or(err, later.checkStoppedPolicies(current, stoppedIDs))
}

func (live *liveRestore) planLaterPage() error {
	remaining := proto.CloneOf(live.selected)
	remaining.Span = pb.NewSpan(keyspan.Span{Start: live.request.ResumeKey, End: live.selected.Span.End})
	makePlan := func(mustLoad bool) (err error) {
		live.source, err = live.loadSharedSource(remaining.Url, mustLoad)
		if err != nil {
			return err
		}
		return live.planPage(remaining)
	}
	err := makePlan(false)
	if isPermanent(err) || len(live.response.Restore.GetStaleSpans()) > 0 { // The shared source may precede the first page.
		err = makePlan(true)
	}
	if err == nil {
		live.response.Restore.Source = live.selected
	}
	return err
}

// markUndone marks the named purges, unless the first loads would be refused. A load waits until the ledger has the marks.
func (live *liveRestore) markUndone(fence *pb.Precondition) error {
	purgeIDs := live.response.Restore.Source.UndonePurges
	if live.request.IsDryRun || len(purgeIDs) == 0 {
		return nil
	}
	return runInOrder(func() error { return live.checkRows(newSpanResponse()) }, func() error {
		return live.awaitCall(func(done func(*pb.Error)) { live.Purges.Receipts.WriteUndoneMarks(purgeIDs, fence, done) })
	})
}

// checkRows makes dry runs of the loads, until a named purge covers a row that is not sealed. It counts the covered rows.
func (live *liveRestore) checkRows(results *pb.RestoreSpanResponse) error {
	purgeIDs := live.response.Restore.Source.UndonePurges
	if len(purgeIDs) == 0 {
		return nil
	}
	receipts, err := awaitResult(live.task, func(done func([]*shardpb.Receipt, *pb.Error)) { live.Purges.Receipts.FindReceipts(purgeIDs, done) })
	if err != nil {
		return err
	}
	var covered []keyspan.Span
	for _, receipt := range receipts {
		covered = append(covered, pb.ConvertSpans(receipt.ToPurge().ListCoveredSpans())...)
	}
	covered = keyspan.Merge(covered)
	return live.loadPart(results, func(chunk *pb.LoadRequest) (bool, error) {
		chunk.IsDryRun = true
		err := live.loadRows(chunk, covered, results)
		return slices.Max(results.ResultCounts[:pb.LoadResult_LOAD_RESULT_SEALED]) > 0, err
	})
}

// openRows omits the rows that the take-overs before the part's timestamp have purged. The loads apply the later purges.
func (live *liveRestore) openRows() (reader *repository.RowReader, err error) {
	query := repository.RowQuery{Part: live.part, MaxChangeBytes: live.getMaxChangeBytes()}
	if len(live.part.Rollbacks) > 0 {
		err = live.visitPurges(live.part, 0, func(receipt *shardpb.Receipt, isApplied bool) {
			if isApplied {
				query.Purges = appendTombstones(query.Purges, receipt, getPartSpan(live.part))
			}
		})
	}
	if err != nil {
		return nil, err
	}
	err = live.runBlocking(func() (err error) {
		reader, err = live.source.OpenRows(query)
		return err
	})
	return reader, err
}

// loadPart passes the first rows of part to loadChunk, until that returns isLast. It sets results.ResumeKey to the end of their keys,
// unless loadChunk has set it.
func (live *liveRestore) loadPart(results *pb.RestoreSpanResponse, loadChunk func(*pb.LoadRequest) (isLast bool, _ error)) error {
	load := &pb.LoadRequest{
		AsOf: live.part.Timestamp, AllowLostDeletes: live.request.AllowLostDeletes, UndonePurgeIds: live.response.Restore.Source.UndonePurges,
		IsRestore: true,
	}
	pageBytes := live.Tuning.PageBytes
	reader, err := live.openRows()
	var records, end []byte
	for pageCount, isLast := 0, false; pageCount < livePageCount && !isLast && err == nil; pageCount++ {
		var rows []*pb.Row
		err = live.runBlocking(func() (err error) {
			if len(records) == 0 {
				records, err = reader.ReadRecords(pageBytes)
			}
			var block []byte
			block, records = rowblock.CutRecords(records, 2*pageBytes, pb.MaxLoadRowCount)
			return cmp.Or(err, rowblock.VisitRecords(block, func(record *rowblock.Record) {
				rows = append(rows, &pb.Row{Key: record.Key, Value: record.Value, Timestamp: uint64(record.Origin)})
			}))
		})
		if err != nil || len(rows) == 0 {
			end = reader.Span.End
			break
		}
		end = keyspan.GetSuccessor(rows[len(rows)-1].Key)
		isLast, err = loadChunk(load.CopyWithRows(rows))
	}
	if results.ResumeKey == nil && live.selected.Span.GetKeySpan().EndsAfter(end) {
		results.ResumeKey = end
	}
	return err
}

// loadRows adds the rows of chunk that lie in counted to results. It sets ResumeKey to the first key whose fence is stale.
func (live *liveRestore) loadRows(chunk *pb.LoadRequest, counted []keyspan.Span, results *pb.RestoreSpanResponse) error {
	if failure := chunk.Validate(); failure != nil {
		return failure
	}
	response, err := awaitResult(live.task, func(done func(*pb.LoadResponse, *pb.Error)) { live.Coordinator.LoadRows(chunk, live.user, done) })
	for index, result := range response.GetResults() {
		if result == pb.LoadResult_LOAD_RESULT_STALE_FENCE {
			results.ResumeKey = bytes.Clone(chunk.Rows[index].Key)
			break
		}
		if len(findOverlapping(counted, getOwnSpan, keyspan.FromKey(chunk.Rows[index].Key))) == 0 {
			continue
		}
		results.ResultCounts[result]++
		if result == pb.LoadResult_LOAD_RESULT_SEALED && results.SealedKey == nil {
			results.SealedKey = bytes.Clone(chunk.Rows[index].Key)
		}
	}
	if hasCode(err, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN) { // Callers repeat a load.
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	}
	return err
}
