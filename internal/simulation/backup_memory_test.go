package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/rowblock"
)

// requireRestoredRows compares the rows that a restore of timestamp reads with expected.
func (cluster *backupCluster) requireRestoredRows(ledger *repository.Ledger, timestamp uint64, expected map[string]string) {
	plan, failure := repository.MakePlan(ledger.State.Catalog, &pb.RestoreSource{Timestamp: timestamp})
	require.Nil(cluster.t, failure)
	actual := map[string]string{}
	for _, part := range plan.Parts {
		reader, err := ledger.OpenRows(repository.RowQuery{Part: part, MaxChangeBytes: 1 << 30})
		require.NoError(cluster.t, err)
		records, err := reader.ReadRecords(1 << 20)
		require.NoError(cluster.t, err)
		require.NoError(cluster.t, rowblock.VisitRecords(records, func(record *rowblock.Record) {
			if len(record.Value) == 1<<10 {
				actual[string(record.Key)] = string(record.Value)
			}
		}))
	}
	require.Equal(cluster.t, expected, actual, "timestamp %d", timestamp)
}

func TestChangeFilesOfOneKeyAreAsSmallAsThoseOfManyKeys(t *testing.T) {
	t.Parallel()
	measureLargestFile := func(putCount int, getKeyIndex func(putIndex int) int) (maxBytes int) {
		source, random := startClusterWithHistory(t, 1, map[string][]byte{}, longHistory), rand.NewChaCha8([32]byte{})
		requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
			requestSchedule(gateway, 3600, 7200, done)
		})
		source.putAndWaitForCoverage()
		source.failFiles("")
		var puts []*pb.Mutation
		var commits []uint64
		for index := range putCount {
			put := &pb.Mutation{Key: makeKey(getKeyIndex(index)), Value: make([]byte, 1<<10)}
			_, _ = random.Read(put.Value)
			puts, commits = append(puts, put), append(commits, source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{put}}).CommitTimestamp)
		}
		source.runFor(10 * time.Second)
		source.store.InjectError = nil
		source.waitForCoverage(commits[putCount-1])
		files, expected := source.readRepository(source.store.Files), map[string]string{}
		require.Len(t, files.periods, 1)
		for index, put := range puts {
			expected[string(put.Key)] = string(put.Value)
			source.requireRestoredRows(files.Ledger, commits[index], expected)
		}
		for _, contents := range source.store.Files {
			maxBytes = max(maxBytes, len(contents))
		}
		return maxBytes
	}
	limitBytes := 2 * measureLargestFile(400, func(index int) int { return index })
	for _, putCount := range []int{40, 400} {
		require.Less(t, measureLargestFile(putCount, func(int) int { return 0 }), limitBytes)
		require.Less(t, measureLargestFile(putCount, func(index int) int { return []int{0, 1, 1, 1, 1, 1, 3, 2, 3, 4}[index%10] }), limitBytes)
	}
}

func TestLiveChangeFilesOfOneKeyAreExact(t *testing.T) {
	source, random := startScheduledSource(t, time.Minute, 0, 0), rand.NewChaCha8([32]byte{})
	previousRunCount := len(source.readRepository(source.store.Files).State.Catalog.Runs)
	var values []string
	var commits []uint64
	for range 300 {
		put := &pb.Mutation{Key: makeKey(2), Value: make([]byte, 1<<10)}
		_, _ = random.Read(put.Value)
		values, commits = append(values, string(put.Value)), append(commits, source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{put}}).CommitTimestamp)
	}
	source.waitForCoverage(commits[len(commits)-1])
	files := source.readRepository(source.store.Files)
	for index, value := range values {
		source.requireRestoredRows(files.Ledger, commits[index], map[string]string{string(makeKey(2)): value})
	}
	for name, contents := range source.store.Files {
		require.Less(t, len(contents), 20<<10, name)
	}
	require.Less(t, len(files.State.Catalog.Runs)-previousRunCount, len(values)/10, "the runs of the catalog")
}
