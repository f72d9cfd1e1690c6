package receipt

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

// Backups is what receipts need to know about the cluster's repository.
type Backups interface {
	// GetBackupState returns the node's copy. That is nil without a repository, and the zero state during a restore.
	GetBackupState() *BackupState
	// ListDetachedRepositories returns the former repositories whose files may still exist.
	ListDetachedRepositories() []DetachedRepository
	// SyncBackupState succeeds once that copy reflects every change that had succeeded before the call.
	SyncBackupState(done func(*pb.Error))
	// WaitForMarks succeeds once the ledger, if there is one, has every mark that was stored before the call.
	WaitForMarks(done func(*pb.Error))
	// CheckLedger fails with PRECONDITION_FAILED if there is a ledger, and it takes no marks.
	CheckLedger(done func(*pb.Error))
	// GetRestoreTimestamp returns when a restore had added its last rows, or zero.
	GetRestoreTimestamp() hlc.Timestamp
	// IsSuccessionPending reports whether the cluster has yet to take over the repository of a predecessor.
	IsSuccessionPending() bool
}

// absentBackups applies until SetBackups.
type absentBackups struct{}

func (absentBackups) GetBackupState() *BackupState                   { return nil }
func (absentBackups) ListDetachedRepositories() []DetachedRepository { return nil }
func (absentBackups) SyncBackupState(done func(*pb.Error))           { done(nil) }
func (absentBackups) WaitForMarks(done func(*pb.Error))              { done(nil) }
func (absentBackups) CheckLedger(done func(*pb.Error))               { done(nil) }
func (absentBackups) GetRestoreTimestamp() hlc.Timestamp             { return 0 }
func (absentBackups) IsSuccessionPending() bool                      { return false }

// SetBackups is called before the loop runs.
func (service *Service) SetBackups(backups Backups) { service.backups = backups }

// BackupState describes the attached repository. It is immutable.
type BackupState struct {
	URL      string
	Keep     time.Duration
	IsFenced bool
	// HeldThrough is the highest timestamp of a base with held history.
	LedgerTimestamp, HeldThrough hlc.Timestamp
	// No file has, or can get, history of a key from below its watermark in Cleared.
	Cleared watermark.Map
	// ClearedBase is zero below version.StoredReceiptStates. Otherwise Cleared has no spans, and the receipts through it store their states.
	ClearedBase hlc.Timestamp
}

// DetachedRepository has every purge through LedgerTimestamp in its ledger, and no history from below ClearedTimestamp.
type DetachedRepository struct {
	URL                               string
	LedgerTimestamp, ClearedTimestamp hlc.Timestamp
}

// getRepositoryLimit returns a timestamp above which the repository needs every receipt. Below it, it needs those whose rows it has.
func (service *Service) getRepositoryLimit() hlc.Timestamp {
	state, now := service.backups.GetBackupState(), service.options.Clock.GetPhysicalTime()
	if state == nil {
		return hlc.MaxTimestamp
	}
	return min(max(state.Cleared.Base, state.ClearedBase), state.LedgerTimestamp, now.Add(-state.Keep))
}

// getClearedThrough returns a timestamp through which every purge has left the repository.
func (service *Service) getClearedThrough() hlc.Timestamp {
	if state := service.backups.GetBackupState(); state != nil {
		return state.Cleared.GetLowest()
	}
	return hlc.MaxTimestamp
}

// describeBackups sets the ledger state of purge, and names the repositories that can hold its rows.
func (progress *Progress) describeBackups(purge *pb.Purge) {
	purge.Backups = nil
	progress.describeAttachedBackups(purge)
	for _, detached := range progress.detached {
		commit := hlc.Timestamp(purge.CommitTimestamp)
		if lacksPurge := commit > detached.LedgerTimestamp; lacksPurge || commit > detached.ClearedTimestamp {
			purge.Backups = append(purge.Backups, &pb.PurgeBackup{Url: detached.URL, IsDetached: true, LacksPurge: lacksPurge})
		}
	}
}

func (progress *Progress) describeAttachedBackups(purge *pb.Purge) {
	state, commit := progress.backups, hlc.Timestamp(purge.CommitTimestamp)
	switch {
	case state == nil || state.URL == "":
		return
	case state.IsFenced:
		purge.LedgerState = pb.LedgerState_LEDGER_STATE_FENCED
	case commit <= state.LedgerTimestamp:
		purge.LedgerState = pb.LedgerState_LEDGER_STATE_RECORDED
	default:
		purge.LedgerState = pb.LedgerState_LEDGER_STATE_PENDING
	}
	if state.hasLeft(purge, progress.hasRow) {
		return
	}
	if progress.hasRow[heldBasePrefix+purge.Id] || !coversPurge(watermark.Map{Base: hlc.MaxTimestamp, Lagging: state.Cleared.Lagging}, purge) {
		commit = max(commit, state.HeldThrough)
	}
	backup := &pb.PurgeBackup{Url: state.URL, ExpirationTimestamp: uint64(commit.Add(state.Keep))}
	if purge.IsHeldBy(progress.holds) {
		backup.ExpirationTimestamp = 0
	}
	purge.Backups = []*pb.PurgeBackup{backup}
}
