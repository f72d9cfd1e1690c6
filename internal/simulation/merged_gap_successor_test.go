package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
)

func TestSuccessorContinuesTheChangeFilesOfAMergedShard(t *testing.T) {
	for name, merges := range map[string]bool{"with a merge": true, "without a merge": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startConfiguredBackupCluster(t, func(parameters *parameters) {
				configureSevenMachinesWithLongHistory(parameters)
				parameters.erasureDeadline = time.Hour
			})
			source.splitAt(4)
			shards := source.listDataShards()
			source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
			source.assignVoters(shards[0].GetShardID(), 0, 1, 2)
			source.assignVoters(shards[1].GetShardID(), 3, 1, 2)
			requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
			source.waitForCoverage(source.putKeys(1, 6))
			source.restartOnDisks(func() { source.machines[3].powerOff(forever) })
			source.runFor(15 * time.Second)
			source.failFiles("changes/") // The neighbor's run must end inside the gap.
			source.machines[3].start()
			source.putKeys(2, 7)
			var coverageTest assert.TestingT = t
			if merges {
				require.Nil(t, source.tryMerge())
				coverageTest = knownbug.ExpectFailure(t, "merged-gap-stops-successor-backups")
			}
			source.store.InjectError = nil
			source.runFor(70 * time.Second)
			source.failFiles("bases/")
			source.restartOnDisks(func() {})
			source.recoverAmong(source.listRunning())
			commit := source.putKeys(3, 8)
			source.runFor(30 * time.Second)
			periods := repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{}).Periods
			assert.GreaterOrEqual(coverageTest, periods[len(periods)-1].EndTimestamp, commit)
		})
	}
}
