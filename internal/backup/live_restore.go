package backup

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/rowblock"
)

// livePageCount limits the rows of one RestoreSpan, in units of Tuning.PageBytes.
const livePageCount = 64

// RestoreSpan loads the first rows of a span for user, as of the time at which the repository has them.
func (service *Service) RestoreSpan(user string, request *pb.RestoreSpanRequest, done func(*pb.RestoreSpanResponse, *pb.Error)) {
	serveCall(service, done, func(task *task) (*pb.RestoreSpanResponse, error) {
		selected, err := task.validateLiveRestore(request)
		if err != nil {
			return nil, err
		}
		source, described, plan, err := task.planLiveRestore(selected, request.ResumeKey)
		response := &pb.RestoreSpanResponse{Restore: described, ResultCounts: make([]uint64, len(pb.LoadResult_name))}
		if err == nil && len(request.ResumeKey) == 0 && len(selected.UndonePurges) > 0 && !request.AllowLostDeletes {
			err = task.checkWithinHistory(selected.Span.GetKeySpan(), plan.Timestamp)
		}
		if err == nil && !request.IsDryRun && len(request.ResumeKey) == 0 {
			err = task.markUndone(described.Source.UndonePurges)
		}
		if err != nil || request.IsDryRun {
			return response, err
		}
		load := &pb.LoadRequest{AsOf: plan.Parts[0].Timestamp, AllowLostDeletes: request.AllowLostDeletes}
		response.ResumeKey, err = task.loadPart(source.Repository, plan.Parts[0], load, user, response)
		if !selected.Span.GetKeySpan().EndsAfter(response.ResumeKey) {
			response.ResumeKey = nil
		}
		return response, err
	})
}

func (task *task) validateLiveRestore(request *pb.RestoreSpanRequest) (*pb.RestoreSource, error) {
	selected, err := task.validateSource(request.Source)
	isPolicyID := func(reference string) bool {
		_, isValid := pb.ParsePolicyID(reference)
		return isValid
	}
	switch status := task.attachment.GetStatus(); {
	case err != nil:
		return nil, err
	case selected.Span == nil || len(request.ResumeKey) > 0 && !selected.Span.GetKeySpan().ContainsKey(request.ResumeKey):
		return nil, pb.NewInvalidError("source.span is unset, or does not contain resume_key")
	case status.GetRepository().GetUrl() != selected.Url || status.IsFenced:
		return nil, pb.NewInvalidError("only the writer of %s knows the deletions that a live restore must apply", selected.Url)
	case slices.ContainsFunc(selected.UndonePurges, isPolicyID):
		return nil, pb.NewInvalidError("undone_purges has a policy's ID; for a live restore, stop the policy and name its purges")
	}
	return selected, nil
}

func (task *task) planLiveRestore(selected *pb.RestoreSource, resumeKey []byte) (_ *source, _ *pb.Restore, plan *repository.Plan, err error) {
	remaining, isFirstPage := proto.CloneOf(selected), len(resumeKey) == 0
	if !isFirstPage {
		remaining.Span, remaining.UndonePurges = pb.NewSpan(keyspan.Span{Start: resumeKey, End: selected.Span.End}), nil
	} else if len(selected.UndonePurges) > 0 { // The ledger resolves them.
		err = runInOrder(func() error { return task.awaitCall(task.Coordinator.WaitForReceipts) }, task.syncLedger)
	}
	var loaded *source
	var described *pb.Restore
	makePlan := func(mustLoad bool) (err error) {
		loaded, err = task.loadSharedSource(selected.Url, mustLoad)
		if err != nil {
			return err
		}
		return task.runBlocking(func() (err error) {
			described, plan, err = loaded.planRestore(remaining)
			return err
		})
	}
	if err == nil {
		err = makePlan(isFirstPage)
	}
	if !isFirstPage && (isPermanent(err) || len(described.GetStaleSpans()) > 0) { // The shared source may precede the first page.
		err = makePlan(true)
	}
	if err == nil && !isFirstPage {
		described.Source = selected
	}
	return loaded, described, plan, err
}

// checkWithinHistory refuses a timestamp at which the loads would fail, before their purges are marked irreversibly.
func (task *task) checkWithinHistory(span keyspan.Span, timestamp uint64) error {
	var held []keyspan.Span
	for _, hold := range task.Purges.Holds.ListHolds() {
		if hold.Timestamp <= timestamp {
			held = append(held, hold.Span.GetKeySpan())
		}
	}
	history := task.Purges.Holds.GetRetention().History
	if hlc.Timestamp(timestamp).Add(history) < task.Clock.GetPhysicalTime() && len(subtractSpans([]keyspan.Span{span}, keyspan.Merge(held))) > 0 {
		return pb.NewInvalidError("timestamp %d is older than the history of %v, so rows that point deletes have removed since may return; "+
			"--allow-lost-deletes accepts that", timestamp, history)
	}
	return nil
}

func (task *task) markUndone(purgeIDs []string) error {
	var marks []receipt.Mark
	for _, purgeID := range purgeIDs {
		marks = append(marks, receipt.Mark{PurgeID: purgeID, State: pb.PurgeState_PURGE_STATE_UNDONE})
	}
	return task.storeMarks(marks) // A load waits until the ledger has them.
}

// loadPart loads the first rows of part, exempting every undone purge, and returns the end of their keys.
func (task *task) loadPart(opened *repository.Repository, part *backuppb.RestorePart, load *pb.LoadRequest, user string,
	results *pb.RestoreSpanResponse,
) (end []byte, err error) {
	load.UndonePurgeIds, err = awaitResult(task, func(done func([]string, *pb.Error)) {
		task.Purges.Receipts.ListUndoneIDs(getPartSpan(part), hlc.Timestamp(part.Timestamp), done)
	})
	var reader *repository.RowReader
	err = cmp.Or(err, task.runBlocking(func() (err error) {
		reader, err = opened.OpenRows(repository.RowQuery{Part: part, MaxChangeBytes: changePageCount * task.Tuning.PageBytes})
		return err
	}))
	var records []byte
	for pageCount := 0; pageCount < livePageCount && err == nil; pageCount++ {
		var rows []*pb.Row
		err = task.runBlocking(func() (err error) {
			if len(records) == 0 {
				records, err = reader.ReadRecords(task.Tuning.PageBytes)
			}
			var block []byte
			block, records = rowblock.CutRecords(records, 2*task.Tuning.PageBytes, pb.MaxLoadRowCount)
			return cmp.Or(err, rowblock.VisitRecords(block, func(record *rowblock.Record) {
				rows = append(rows, &pb.Row{Key: record.Key, Value: record.Value, Timestamp: uint64(record.Origin)})
			}))
		})
		if err != nil || len(rows) == 0 {
			return reader.Span.End, err
		}
		end, err = keyspan.GetSuccessor(rows[len(rows)-1].Key), task.loadRows(load.CopyWithRows(rows), user, results)
	}
	return end, err
}

func (task *task) loadRows(chunk *pb.LoadRequest, user string, results *pb.RestoreSpanResponse) error {
	if failure := chunk.Validate(); failure != nil {
		return failure
	}
	response, err := awaitResult(task, func(done func(*pb.LoadResponse, *pb.Error)) { task.Coordinator.LoadRows(chunk, user, done) })
	for index, result := range response.GetResults() {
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
