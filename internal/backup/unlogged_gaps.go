package backup

import (
	"slices"

	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A node that has not read the directory cannot tell a disk from before the finalization from one of an unfinalized cluster, whose
// files must name no log gap. Its changes would continue the writes that its shard has lost, so they wait if the repository has such writes.

// unloggedGapKey identifies an element of a shard's UnloggedGaps.
type unloggedGapKey struct {
	shardID        identity.ShardID
	startTimestamp uint64
}

// omitWindowsAfterLostRuns removes the windows that overlap an unlogged gap in which a run of the repository is lost.
// It reads the ledger only for a new gap. If that fails, it also removes the windows of that gap.
func (writer *changeWriter) omitWindowsAfterLostRuns(task *task, windows []shardWindow) (_ []shardWindow, err error) {
	var ledger *repository.Ledger
	windows = slices.DeleteFunc(windows, func(window shardWindow) bool {
		state := window.replica.GetState()
		return slices.ContainsFunc(state.UnloggedGaps.ListBounds(window.Span, window.After, window.Through), func(gap *shardpb.LogGap) bool {
			key := unloggedGapKey{window.replica.GetShardID(), gap.StartTimestamp}
			hasLostRun, isKnown := writer.hasLostRunByGap[key]
			if isKnown {
				return hasLostRun
			}
			if ledger == nil && err == nil {
				ledger, err = writer.loadLedgerWithChanges(task)
			}
			if err == nil {
				err = task.runBlocking(func() error {
					hasLostRun = ledger.HasLostRun(state.Descriptor.GetKeySpan(), gap)
					return nil
				})
			}
			if err != nil {
				return true
			}
			writer.hasLostRunByGap[key] = hasLostRun
			return hasLostRun
		})
	})
	return windows, err
}

// loadLedgerWithChanges returns the ledger with all change files in its catalog.
func (writer *changeWriter) loadLedgerWithChanges(task *task) (*repository.Ledger, error) {
	ledger, err := task.loadLedger(writer.target.Status.Repository.Url, writer.target.RepositoryId)
	if err != nil {
		return nil, err
	}
	return ledger, task.runBlocking(func() error {
		_, err := ledger.AddChangeFiles(0)
		return err
	})
}
