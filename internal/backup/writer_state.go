package backup

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
)

// A take-over is planned for one state of the repository. Its fence is the segment after a ledger that is still in that state,
// so of several take-overs with the same plan only one succeeds.

// getWriterState returns the state that a take-over is planned for. With mustBeStopped, each later write of the writer leaves it.
func (source *source) getWriterState(mustBeStopped bool) *pb.WriterState {
	state := &pb.WriterState{ClusterId: source.State.Summary.WriterClusterId, MustBeStopped: mustBeStopped}
	if mustBeStopped {
		state.LedgerSequence, state.ChangeSequenceSum = source.State.Sequence, sumChangeSequences(source.State.Catalog)
	}
	return state
}

// checkWriterState fails for good if source has left expected, which may be nil. A fence by this cluster or a predecessor is no change.
func (task *task) checkWriterState(source *source, expected *pb.WriterState) error {
	switch actual := source.getWriterState(expected.GetMustBeStopped()); {
	case expected == nil || task.ownsLedger(source.Ledger):
		return nil
	case actual.ClusterId != expected.ClusterId:
		return pb.NewInvalidError("cluster %d has taken %s over from cluster %d since this take-over was planned, and is not fenced",
			actual.ClusterId, source.url, expected.ClusterId)
	case actual.LedgerSequence != expected.LedgerSequence || actual.ChangeSequenceSum > expected.ChangeSequenceSum:
		return pb.NewInvalidError("cluster %d has written to %s since this take-over was planned, and is not fenced; "+
			"stop it first, use --drill, or pass --fence-running-writer to end its backups for good", actual.ClusterId, source.url)
	}
	return nil
}

// isPredecessorFenced reports whether a predecessor has made the restore's fence, and another cluster has taken over from it since.
// The shards may then have rows, so the restore is not cancelled, but ends without backups.
func (step *restoreStep) isPredecessorFenced() bool {
	return !step.ownsLedger(step.source.Ledger) && slices.ContainsFunc(step.source.State.Catalog.TakeOvers, func(takeOver *backuppb.TakeOver) bool {
		return len(step.listPlansSince(takeOver.WriterClusterId)) > 0
	})
}
