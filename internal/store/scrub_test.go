package store

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store/scheduler"
)

func TestScrubFindsCorruptionThatNothingReads(t *testing.T) {
	const period = 20 * time.Second
	cluster := startTestClusterWithMemory(t, 5, 128<<20)
	leader := cluster.waitForLeader()
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{3}, done)
	})
	value := makeIncompressibleValue(256 << 10)
	for index := range 40 {
		cluster.put(fmt.Sprintf("a%02d", index), value)
		cluster.put(fmt.Sprintf("z%02d", index), value)
	}
	cluster.world.RunFor(40 * time.Second) // The erasure deadline flushes the rows.
	damaged := cluster.listFollowers()[0]
	damaged.store.Scrubber.SetPeriod(period)
	previous := damaged.store.GetStats()
	cluster.world.RunFor(2 * period)
	stats := damaged.store.GetStats()
	require.Zero(t, stats.CorruptReplicas)
	require.InDelta(t, 2, float64(stats.ScrubbedBytes-previous.ScrubbedBytes)/float64(stats.Engine.TableBytes), 0.5)

	for expectedCount := uint64(1); expectedCount <= 2; expectedCount++ {
		// The first step of a table does not reach this offset.
		names := damaged.fileSystem.ListFiles()
		require.True(t, slices.ContainsFunc(names, func(name string) bool {
			return strings.HasSuffix(name, ".table") && damaged.fileSystem.Corrupt(name, scheduler.ScrubStepBytes*3/2)
		}))
		cluster.waitUntil("the rebuild", period*3/2, func() bool { return damaged.store.GetStats().InstalledSnapshots == expectedCount })
		require.Equal(t, expectedCount, damaged.store.GetStats().CorruptReplicas)
		cluster.world.RunFor(time.Second)
	}
}

func TestScrubRebuildsOnlyAfterRepeatedReadErrors(t *testing.T) {
	for failureCount, expectedCount := range map[int]uint64{scheduler.MaxScrubFailureCount - 1: 0, scheduler.MaxScrubFailureCount: 1} {
		cluster := startTestClusterWithMemory(t, 5, 128<<20)
		value := makeIncompressibleValue(256 << 10)
		cluster.put("key", value)
		cluster.world.RunFor(40 * time.Second)
		damaged := cluster.listFollowers()[0]
		damaged.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
			if operation != memfs.OperationRead || !strings.HasSuffix(path, ".table") || failureCount == 0 {
				return nil
			}
			failureCount--
			return syscall.EIO
		})
		for failureCount > 0 {
			damaged.store.Scrubber.SetPeriod(damaged.store.Scrubber.Period)
			cluster.world.RunFor(scheduler.SweepInterval)
			require.Less(t, cluster.world.GetMonotonicTime(), time.Minute)
		}
		cluster.requireValueOnReplica(damaged, "key", cluster.put("other", "value"), value)
		require.Equal(t, expectedCount, damaged.store.GetStats().CorruptReplicas)
	}
}
