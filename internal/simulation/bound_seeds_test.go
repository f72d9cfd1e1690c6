package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/version"
)

// deletedBound is the key of a row that is written once, becomes a shard bound, and is deleted.
type deletedBound struct {
	key []byte
	// commit is that of an acknowledged delete, or zero.
	commit uint64
	// isInWatermarks is set if the key was in the watermarks below version.StoredReceiptStates, which cannot always remove it.
	isInWatermarks bool
}

// isInReceipt reports whether write is a purge that names the key, as a client may after a scan.
func (bound *deletedBound) isInReceipt(write *checker.Write) bool {
	key := string(bound.key)
	return slices.ContainsFunc(write.RangeDeletes, func(span checker.Span) bool {
		return strings.HasPrefix(span.Start, key) || strings.HasPrefix(span.End, key)
	}) || len(write.RangeDeletes) > 0 && slices.ContainsFunc(write.Mutations, func(mutation checker.Mutation) bool { return mutation.Key == key })
}

// scheduleBoundDeletion does not retry the put or the split, so the faults may prevent either.
func (cluster *cluster) scheduleBoundDeletion(bound *deletedBound) {
	client := cluster.newClient(true, 3*time.Second)
	deleteRow := func() {
		client.runWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: bound.key, Delete: true}}}, cutoffFromClient, func(failure *pb.Error) {
			if acknowledged := cluster.history.acknowledged; failure == nil {
				bound.commit = acknowledged[len(acknowledged)-1].Commit
			}
		})
	}
	put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: bound.key, Value: cluster.drawValue()}}}
	client.runWrite(put, cutoffFromClient, func(failure *pb.Error) {
		if failure != nil {
			return
		}
		cluster.runOnAnyNode(func(gateway *node.Node) {
			gateway.Directory.SplitShard(bound.key, func(failure *pb.Error) {
				if failure == nil {
					cluster.world.Schedule(drawDuration(cluster.random, time.Millisecond, cluster.loadDuration/2), deleteRow)
				}
			})
		})
	})
}

// searchForBounds fails the run if a file has a bound whose deletion is reported as erased. It omits the plans of recoveries, and
// the disks that were restored from a copy.
func (cluster *cluster) searchForBounds(bounds []*deletedBound) (erasedCount int) {
	for _, bound := range bounds {
		if bound.commit == 0 || bound.isInWatermarks || bound.commit > uint64(cluster.observed.erasedThrough) || cluster.successor.plan != nil ||
			slices.ContainsFunc(cluster.history.writes, bound.isInReceipt) {
			continue
		}
		erasedCount++
		for _, holder := range cluster.machines {
			for _, name := range holder.disk.ListFiles() {
				if !holder.isRolledBack && bytes.Contains(holder.disk.ReadFile(name), bound.key[len(bound.key)-len(marker{}):]) {
					cluster.reportFailure("erasure: %s on node %d has the bound %q, which was deleted at %d", name, holder.id, bound.key, bound.commit)
				}
			}
		}
	}
	return erasedCount
}

// runBoundSeed returns the number of erased bounds for which it has searched.
func runBoundSeed(seed uint64) (erasedCount int, _ error) {
	cluster := newCluster(Options{Seed: seed, Log: getEventWriter()})
	if !cluster.waitsForErasure {
		return 0, nil
	}
	cluster.faultsEnd, cluster.mergesAutomatically = cluster.warmUpDuration+cluster.loadDuration, true
	cluster.startMachines()
	cluster.runFor(cluster.warmUpDuration)
	cluster.startLoad()
	cluster.scheduleHolds()
	var bounds []*deletedBound
	for index := range 3 {
		bound := &deletedBound{key: fmt.Appendf(makeKey(cluster.random.IntN(cluster.keyCount)), "/customer-%d-name", index)}
		bounds = append(bounds, bound)
		cluster.world.Schedule(time.Duration(index)*cluster.loadDuration/8, func() { cluster.scheduleBoundDeletion(bound) })
	}
	var searchRepeatedly func()
	searchedThrough := cluster.observed.erasedThrough
	searchRepeatedly = func() {
		for _, observer := range cluster.listRunning() {
			if version.StoredReceiptStates.IsEnabled(observer.node.Directory.GetClusterVersion()) {
				continue
			}
			for _, span := range observer.node.Directory.GetWatermarks().Lagging {
				for _, bound := range bounds {
					bound.isInWatermarks = bound.isInWatermarks || bytes.Equal(span.Start, bound.key) || bytes.Equal(span.End, bound.key)
				}
			}
		}
		if searchedThrough != cluster.observed.erasedThrough {
			searchedThrough = cluster.observed.erasedThrough
			cluster.searchForBounds(bounds)
		}
		cluster.world.Schedule(100*time.Millisecond, searchRepeatedly)
	}
	searchRepeatedly()
	cluster.runFaultPhase()
	cluster.checkRecovery()
	return cluster.searchForBounds(bounds), cluster.finish().Err
}

// The keys of TestSeeds are written again and again, so only these runs can search the disks for them.
func TestDeletedBoundsLeaveEveryFileUnderRandomFaults(t *testing.T) {
	t.Parallel()
	erasedCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		count, err := runBoundSeed(seed)
		assert.NoError(t, err, "seed %d", seed)
		erasedCount += count
	}
	t.Logf("searched for %d erased bounds", erasedCount)
	require.Positive(t, erasedCount)
}
