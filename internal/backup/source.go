package backup

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
)

// source is a repository as a reader has loaded it.
type source struct {
	*repository.Ledger
	url string
	// damage is that of the newest missing or corrupt change file, or nil.
	damage error
	// verificationID is that of the verification for which it was loaded, or empty.
	verificationID string
}

func (task *task) loadSource(url string, repositoryID uint64) (*source, error) {
	ledger, err := task.loadLedger(url, repositoryID)
	if err != nil {
		return nil, err
	}
	loaded := &source{Ledger: ledger, url: url}
	return loaded, addURL(url, task.runBlocking(func() (err error) {
		loaded.damage, err = ledger.AddChangeFiles(0)
		if found, expected := sumChangeSequences(ledger.State.Catalog), ledger.State.Summary.ChangeSequenceSum; found < expected {
			loaded.damage = pb.NewInvalidError("at least %d of the newest change files are missing", expected-found)
		}
		return err
	}))
}

// sumChangeSequences omits the streams that expiries remove.
func sumChangeSequences(catalog *backuppb.Catalog, expiries ...*backuppb.StreamExpiry) (sum uint64) {
	expiredSequences := map[string]uint64{}
	for _, expiry := range expiries {
		expiredSequences[expiry.Stream] = expiry.Sequence
	}
	for _, stream := range catalog.ChangeStreams {
		if stream.LastSequence > expiredSequences[stream.Name] {
			sum += stream.LastSequence
		}
	}
	return sum
}

// loadSharedSource is loadSource for the pages of one operation. Nobody changes the result.
func (task *task) loadSharedSource(url string, isFirstPage bool) (shared *source, err error) {
	shared = task.sharedSource
	if isFirstPage || shared == nil || shared.url != url {
		shared, err = task.loadSource(url, 0)
	}
	if err == nil {
		task.sharedSource, task.sourceUseCount = shared, task.sourceUseCount+1
		useCount := task.sourceUseCount
		task.Loop.Schedule(task.Tuning.WorkTimeout, func() {
			if task.sourceUseCount == useCount {
				task.sharedSource = nil
			}
		})
	}
	return shared, err
}

// validateSource returns a copy of selected with a canonical URL.
func (task *task) validateSource(selected *pb.RestoreSource) (_ *pb.RestoreSource, err error) {
	selected = cmp.Or(proto.CloneOf(selected), new(pb.RestoreSource))
	pb.DiscardUnknownFields(selected.ProtoReflect())
	if failure := selected.Span.Validate("span"); selected.Span != nil && failure != nil {
		return nil, failure
	} else if len(selected.UndonePurges) > pb.MaxUndonePurgeCount {
		return nil, pb.NewInvalidError("undone_purges has %d elements, above the limit of %d", len(selected.UndonePurges), pb.MaxUndonePurgeCount)
	}
	selected.Url, err = task.beginChange(selected.Url)
	return selected, err
}

// selectFiles is repository.MakePlan, but names a damaged change file, and chooses no time that the damage may have lowered.
func (source *source) selectFiles(selected *pb.RestoreSource) (*repository.Plan, error) {
	plan, failure := repository.MakePlan(source.State.Catalog, selected)
	if failure == nil && selected.Timestamp == 0 {
		failure = source.CheckDefaultPlan(plan, selected.AllowStale)
	}
	switch {
	case failure != nil && source.damage != nil:
		return nil, pb.NewInvalidError("%s: %v; %s", source.url, source.damage, failure.Message)
	case failure != nil:
		return nil, addURL(source.url, failure)
	case selected.Timestamp == 0 && !selected.AllowStale && repository.MayLimitCoverage(source.damage, plan.Timestamp):
		return nil, pb.NewInvalidError("%s: %v; choose an earlier time with --at, or use --allow-stale", source.url, source.damage)
	}
	return plan, nil
}

// planRestore blocks. It describes the restore of selected, with its timestamp resolved.
func (source *source) planRestore(selected *pb.RestoreSource) (*pb.Restore, *repository.Plan, error) {
	plan, err := source.selectFiles(selected)
	if err != nil {
		return nil, nil, err
	}
	restore := &pb.Restore{
		Source: proto.CloneOf(selected), LedgerTimestamp: source.State.Summary.LedgerTimestamp, WriterClusterId: plan.WriterID,
		StaleSpans: limitStaleSpans(plan.StaleSpans),
	}
	isCounted := map[*backuppb.Run]bool{}
	for _, part := range plan.Parts {
		if !isCounted[part.Base] {
			restore.BaseRowBytes, isCounted[part.Base] = restore.BaseRowBytes+part.Base.RowBytes, true
		}
	}
	restore.Source.Timestamp = plan.Timestamp
	return restore, plan, nil
}
