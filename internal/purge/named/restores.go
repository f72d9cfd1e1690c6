package named

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/requestid"
)

// Backups is what names need to know about restores and the ledger. backup.Service documents the methods.
type Backups interface {
	SyncRestore(done func(*pb.Error))
	CheckNoRestore() *pb.Error
	MayHaveLostNames() bool
	GetRestoreTimestamp() hlc.Timestamp
	IsSuccessionPending() bool
	MayHaveLostPuts(commit hlc.Timestamp) bool
}

// SetBackups is called before the loop runs.
func (service *Service) SetBackups(backups Backups) { service.options.Backups = backups }

// confirmNoRestore calls done once the node knows the cluster's restore, if any, to be over. Until then the names are incomplete.
func (service *Service) confirmNoRestore(named *namedWrite, done func()) {
	if service.hasCommitted {
		done()
		return
	}
	backups := service.options.Backups
	backups.SyncRestore(func(failure *pb.Error) {
		if !named.respondIfFailed(convertDirectoryFailure(failure)) && !named.respondIfFailed(backups.CheckNoRestore()) {
			done()
		}
	})
}

// checkRestoredPuts refuses to report the receipt's batch as run if a restore may have applied only its deletes.
// Storing the puts now could overwrite newer rows.
func (named *namedWrite) checkRestoredPuts() *pb.Error {
	if !named.write.HasPuts() || !named.options.Backups.MayHaveLostPuts(hlc.Timestamp(named.receipt.CommitTimestamp)) {
		return nil
	}
	return pb.NewInvalidError("the batch named %q committed at %d, after the time that a restore has restored, so its puts may be lost "+
		"although its deletes are not; check its keys, and repeat the puts without the name", named.name, named.receipt.CommitTimestamp)
}

// hasVersionIDs reports whether each stored put of the committed run id has a request ID. A backup keeps none.
func (named *namedWrite) hasVersionIDs(id *pb.RequestId) bool {
	receipt := named.receipt
	return receipt.GetHasVersionIds() && requestid.IsSame(receipt.Id, id) &&
		hlc.Timestamp(receipt.CommitTimestamp) > named.options.Backups.GetRestoreTimestamp()
}
