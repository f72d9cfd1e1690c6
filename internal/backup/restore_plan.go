package backup

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A restore chooses the time of each key once, before it starts. The source may write more files meanwhile.

// maxListedHoldCount limits Restore.shortened_holds.
const maxListedHoldCount = 20

// planClusterRestore blocks. It is planRestore for a restore that also copies the ledger's rules and settings.
// It has every refusal that depends on the repository alone, because a verification relies on it.
func (source *source) planClusterRestore(selected *pb.RestoreSource) (*pb.Restore, *repository.Plan, error) {
	restore, plan, err := source.planRestore(selected)
	if err != nil {
		return nil, nil, err
	}
	completeThrough := max(restore.LedgerTimestamp, source.GetLastRestoredTimestamp())
	if selected.Timestamp == 0 && !selected.AllowStale && completeThrough+uint64(repository.MaxLag) < plan.Timestamp {
		return nil, nil, pb.NewInvalidError("%s: the rows reach timestamp %d, but the ledger only %d, so it may lack purges, seals, policies, holds "+
			"and roles of that time; choose a time with --at, or use --allow-stale", source.url, plan.Timestamp, completeThrough)
	}
	source.describeShortenedHolds(restore, plan)
	return restore, plan, source.resolveClusterUndo(restore.Source, plan.StaleSpans)
}

// listShortenedHolds returns the legal holds whose first history in span the bases of plan lack, before and after a restore.
func (source *source) listShortenedHolds(span *pb.Span, plan *repository.Plan) (originals, shortened []*pb.Hold) {
	for _, original := range source.ListOriginalHolds() {
		if selected := selectHolds([]*pb.Hold{original}, span.GetKeySpan(), plan); len(selected) > 0 && selected[0].Timestamp > original.Timestamp {
			originals, shortened = append(originals, original), append(shortened, selected[0])
		}
	}
	return originals, shortened
}

func (source *source) describeShortenedHolds(restore *pb.Restore, plan *repository.Plan) {
	_, shortened := source.listShortenedHolds(restore.Source.Span, plan)
	restore.ShortenedHoldCount, restore.ShortenedHolds = uint32(len(shortened)), nil
	for _, hold := range shortened[:min(len(shortened), maxListedHoldCount)] {
		restore.ShortenedHolds = append(restore.ShortenedHolds, &pb.Hold{Name: hold.Name, Timestamp: hold.Timestamp})
	}
}

func hasSameStaleSpans(left, right []*pb.StaleSpan) bool {
	return slices.EqualFunc(left, right, func(left, right *pb.StaleSpan) bool { return proto.Equal(left, right) })
}

func getPlanPageName(record *backuppb.RestoreRecord, index uint32) string {
	return fmt.Sprintf("restore-plan-%016x-%d", record.PlanId, index)
}

// storePlan precedes the storing of record. It stores the stale spans of plan, unless record lists them all.
func (task *task) storePlan(record *backuppb.RestoreRecord, plan *repository.Plan) error {
	record.PlanId = task.Random.Uint64() | 1
	if hasSameStaleSpans(record.Restore.StaleSpans, plan.StaleSpans) {
		return nil
	}
	for batch := range divideBatches(plan.StaleSpans, (*pb.StaleSpan).SizeVT, min(directory.MaxSettingBytes/2, task.Tuning.PageBytes)) {
		record.PlanPageCount++
		if err := task.storePlanPage(record, record.PlanPageCount-1, batch); err != nil {
			_ = task.removePlan(record)
			return err
		}
	}
	return nil
}

func (task *task) storePlanPage(record *backuppb.RestoreRecord, index uint32, staleSpans []*pb.StaleSpan) error {
	encoded := shardpb.MustMarshal(&backuppb.PlanPage{StaleSpans: staleSpans})
	return task.awaitCall(func(done func(*pb.Error)) {
		task.Directory.UpdateSetting(getPlanPageName(record, index), func([]byte) ([]byte, *pb.Error) { return encoded, nil }, done)
	})
}

func (task *task) removePlan(record *backuppb.RestoreRecord) (err error) {
	for index := uint32(0); index < record.PlanPageCount && err == nil; index++ {
		err = task.storePlanPage(record, index, nil)
	}
	return err
}

// readStaleSpans returns the exact ones of the step's restore. The node has received the pages before the record.
func (step *restoreStep) readStaleSpans() (staleSpans []*pb.StaleSpan, _ error) {
	if step.record.PlanPageCount == 0 {
		return step.record.Restore.StaleSpans, nil
	}
	for index := range step.record.PlanPageCount {
		name, page := getPlanPageName(step.record, index), new(backuppb.PlanPage)
		if err := page.UnmarshalVT(step.Directory.GetSetting(name)); err != nil || len(page.StaleSpans) == 0 {
			return nil, fmt.Errorf("the node lacks the setting %s", name)
		}
		staleSpans = append(staleSpans, page.StaleSpans...)
	}
	return staleSpans, nil
}

// makePlan returns the same rows in every attempt, or fails if a file has expired.
func (step *restoreStep) makePlan() (plan *repository.Plan, _ error) {
	staleSpans, err := step.readStaleSpans()
	if err != nil {
		return nil, err
	}
	restore, selected, catalog := step.record.Restore, step.record.Restore.Source, step.source.State.Catalog
	err = step.runBlocking(func() error {
		var failure *pb.Error
		if step.record.PlanId == 0 && len(staleSpans) > 0 { // The last one may stand for several.
			plan, failure = repository.MakePlan(catalog, selected)
		} else {
			plan, failure = repository.RepeatPlan(catalog, selected.Span.GetKeySpan(), selected.Timestamp, staleSpans)
		}
		if failure != nil || !hasSameStaleSpans(limitStaleSpans(plan.StaleSpans), restore.StaleSpans) {
			return pb.NewInvalidError("the coverage of %s has changed during the restore, as by an expiry: %s", selected.Url, failure.GetMessage())
		}
		return nil
	})
	return plan, err
}
