package directory

import (
	"errors"
	"io/fs"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/statefile"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/version"
)

// A successor inherits the rows of the directory shard, which may be older or newer than its data shards. Its nodes drop
// their copies of the records and start from the plan, and its first service makes the rows agree with that plan.

// GetRecoveries returns the plans that led to the cluster. It may run on any goroutine.
func (directory *Directory) GetRecoveries() recovery.History { return directory.options.Recoveries }

// storedRecoveries describes the plans in the node's files.
type storedRecoveries struct {
	// history is nil until a plan is trimmed. isFinal is set once no further one will be.
	history recovery.History
	isFinal bool
}

// GetStoredRecoveries is GetRecoveries with the plans that this process has trimmed. It belongs to the loop.
func (directory *Directory) GetStoredRecoveries() recovery.History {
	if directory.stored.history != nil {
		return directory.stored.history
	}
	return directory.options.Recoveries
}

// SetStoredRecoveries follows a change of the plans in the node's files. Until isFinal, no purged shard bound counts as erased here.
func (directory *Directory) SetStoredRecoveries(history recovery.History, isFinal bool) {
	directory.stored = storedRecoveries{history, isFinal}
}

// awaitsPlanTrimming reports whether the node will still remove shard bounds from a plan.
func (directory *Directory) awaitsPlanTrimming() bool {
	return len(directory.options.Recoveries) > 0 && !directory.stored.isFinal && version.TrimmedPlans.IsEnabled(directory.GetClusterVersion())
}

// IsRecoveryUnfinished reports whether this node's records lack the FinishRecovery of the last recovery.
func (directory *Directory) IsRecoveryUnfinished() bool {
	return directory.catalog.IsRecoveryUnfinished(directory.options.Recoveries)
}

// FinishRecovery records the operator's statement that no disk of a predecessor exists, and that its interrupted purges are settled.
func (directory *Directory) FinishRecovery(rolesCheck *Change, done func(*pb.Error)) {
	directory.changeRecords(&directorypb.ServiceRequest{FinishRecovery: true, Change: rolesCheck}, done)
}

// DescribeRecords adds the nodes and shards that this node knows to report.
func (directory *Directory) DescribeRecords(report *recovery.Report) {
	directory.catalog.DescribeRecords(report)
}

// DescribeCacheFile is DescribeRecords for a node that is not running. It blocks on I/O.
func DescribeCacheFile(fileSystem env.FS, dataDirectory string, report *recovery.Report) error {
	var cached directorypb.CacheFile
	err := locateCacheFile(fileSystem, dataDirectory).ReadMessage(&cached)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, statefile.ErrDamaged) {
		return err
	}
	switch {
	case cached.ClusterId == report.GetClusterID():
	case report.Plan != nil:
		cached.Records = catalog.MakePlanRecords(report.Plan)
	case cached.ClusterId != 0:
		cached.Records = nil
	}
	records := catalog.New()
	for _, record := range cached.Records {
		records.Put(record)
	}
	records.DescribeRecords(report)
	return nil
}

// ReplaceCacheFile replaces the predecessor's records by those of plan. It blocks on I/O.
func ReplaceCacheFile(fileSystem env.FS, dataDirectory string, plan *recovery.Plan) error {
	contents := &directorypb.CacheFile{ClusterId: plan.SuccessorId, Records: catalog.MakePlanRecords(plan)}
	return locateCacheFile(fileSystem, dataDirectory).WriteMessage(contents)
}
