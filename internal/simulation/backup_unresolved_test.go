package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

const unresolvedCount = 2000

func formatNumberedKey(number int, suffix string) []byte {
	return fmt.Appendf(makeKey(1), "/%05d/%s", number, suffix)
}

func (source *backupCluster) leaveLargePreparedWrite() { source.leavePreparedKeys(unresolvedCount) }

// leavePreparedKeys prepares keyCount keys on the first shard, and makes their home shard unavailable.
func (source *backupCluster) leavePreparedKeys(keyCount int) {
	batch := &pb.WriteRequest{Id: source.makePurge("").Id, HomePosition: 1}
	batch.Mutations = []*pb.Mutation{{Key: makeKey(source.keyCount - 1), Value: source.drawValue()}}
	for number := range keyCount {
		batch.Mutations = append(batch.Mutations, &pb.Mutation{Key: formatNumberedKey(number, "index")})
	}
	gateway := source.machines[0]
	gateway.process.Post(func() { gateway.node.Serve(&pb.Request{Write: batch}, func(*pb.Response) {}) })
	require.True(source.t, source.runUntil(func() bool {
		return len(source.findLeadingMachine(firstShard).node.Store.FindReplica(firstShard).GetState().Prepared) > 0
	}, time.Second))
	source.dropShardMessages(firstShard + 1)
}

func TestLargeUnresolvedWriteDelaysNoChangeBetweenItsKeys(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	span := keyspan.FromPrefix(append(makeKey(1), '/'))
	putRow := func(number int) {
		source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: formatNumberedKey(number, "other"), Value: source.drawValue()}}})
	}
	for _, number := range []int{3, 4, 5, 6} {
		putRow(number)
	}
	source.leaveLargePreparedWrite()
	source.runFor(31 * time.Second) // A restore prefers a common time within 30 s to stale spans.

	expectedNumbers := []int{3, 4, 5, 6}
	requireRestoredRows := func() {
		source.runFor(maxBackupLag)
		var expected, actual []string
		for _, number := range slices.Sorted(slices.Values(expectedNumbers)) {
			expected = append(expected, string(formatNumberedKey(number, "other")))
		}
		target := source.startTarget()
		require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{Source: &pb.RestoreSource{AllowStale: true}}))
		target.waitForRestore()
		rows, _ := target.scanRows(span, 0)
		for _, row := range rows {
			actual = append(actual, row.Key)
		}
		require.Equal(t, expected, actual)
		require.Less(t, len(source.readRepository(source.store.Files).State.Catalog.Runs), unresolvedCount/10)
	}
	for _, number := range []int{0, 1000, unresolvedCount - 2, 1001} {
		source.runFor(time.Second)
		putRow(number)
		expectedNumbers = append(expectedNumbers, number)
	}
	requireRestoredRows()

	source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: formatNumberedKey(3, "other"), Delete: true}}})
	putRow(500)
	expectedNumbers = append(expectedNumbers[1:], 500)
	source.findLeadingMachine(firstShard).kill(time.Millisecond)
	source.runFor(time.Second)
	requireRestoredRows()

	source.world.SetFilter(nil)
	source.runFor(20 * time.Second)
	source.requireCoverageFor(time.Second, keyspan.Span{})
	require.Len(t, source.readRepository(source.store.Files).periods, 1)
}

func TestUnresolvedWriteDelaysOnlyTheBaseOfItsKeys(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 2, 60)
	source.leavePreparedWrite()
	source.runFor(time.Second)
	blockedTimestamp := uint64(hlc.FromTime(source.world.GetWallTime()))
	source.runFor(20 * time.Second)
	require.True(t, source.hasBaseAfter(makeKey(2), blockedTimestamp))

	source.world.SetFilter(nil)
	source.runFor(20 * time.Second)
	source.requireCoverageFor(time.Second, keyspan.Span{})
}

func TestLargeUnresolvedWriteDelaysOnlyTheBaseOfItsKeys(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 2, 60)
	source.leaveLargePreparedWrite()
	source.runFor(time.Second)
	blockedTimestamp := uint64(hlc.FromTime(source.world.GetWallTime()))
	source.runFor(20 * time.Second)
	require.True(t, source.hasBaseAfter(makeKey(0), blockedTimestamp))
	require.True(t, source.hasBaseAfter(makeKey(2), blockedTimestamp))
	assert.True(knownbug.ExpectFailure(t, "base-waits-for-unresolved-write"), source.hasBaseAfter(formatNumberedKey(1000, "other"), blockedTimestamp))
}

func (source *backupCluster) hasBaseAfter(key []byte, timestamp uint64) bool {
	return slices.ContainsFunc(source.readRepository(source.store.Files).State.Catalog.Runs, func(run *backuppb.Run) bool {
		return repository.Stream(run.Stream).IsBase() && run.Span.GetKeySpan().ContainsKey(key) && run.EndTimestamp > timestamp
	})
}
