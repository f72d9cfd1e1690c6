package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// operatorDelay is how long a cluster with damaged disks gets before `tidemark recover`.
	operatorDelay = 2 * time.Second
	// progressTimeout bounds each step of the recovery, in virtual time.
	progressTimeout = 40 * time.Second
)

// checkRecovery checks that the cluster heals once the faults have stopped, and that every replica
// then holds what the history requires.
func (cluster *cluster) checkRecovery() {
	isHealthy := func() bool { return cluster.findProblem() == nil }
	// An operator may be needed only if a disk was damaged.
	if len(cluster.damaged) > 0 && !cluster.waitUntil(isHealthy, operatorDelay) {
		cluster.allowRecovery()
	}
	cluster.requireProgress(cluster.findProblem)
	cluster.requireProgress(func() error {
		if count := cluster.history.activeCount; count > 0 {
			return fmt.Errorf("%d calls have not returned", count)
		}
		return nil
	})
	cluster.requireProgress(cluster.findUnerasedDisk)
	if cluster.successor.plan != nil {
		cluster.checkReceiptIndexes()
	}
	client := cluster.newClient(false, progressTimeout)
	cluster.checkReplicas(client)
	restoreDisk := cluster.prepareLateRestore()
	cluster.requireSuccess("a purge of every shard", func(done func(*pb.Error)) {
		write := &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.Span{})}}
		client.runWrite(write, cutoffFromClient, done)
	})
	cluster.requireSuccess("a scan after the purge", func(done func(*pb.Error)) { client.runRead(newFullScan(0), done) })
	if cluster.failure == nil && cluster.waitsForErasure {
		purge := cluster.history.acknowledged[len(cluster.history.acknowledged)-1]
		// The history of a shard that is ahead ends only after the clocks reach it. Two voters cannot outvote one wrong clock.
		if cluster.hasLargeClockErrors || cluster.getReplicationFactor() < 3 && slices.Contains(cluster.faults, FaultClockJump) {
			cluster.world.AdvanceWallTime(max(hlc.Timestamp(purge.Commit).ToTime().Sub(cluster.world.GetWallTime()), 0))
		}
		cluster.requireProgress(func() error {
			if actual := cluster.observed.erasedThrough; uint64(actual) < purge.Commit {
				return fmt.Errorf("the purge at %d is not reported erased: the watermark is %d", purge.Commit, actual)
			}
			return nil
		})
		cluster.counts["checked: complete erasures"]++
		restoreDisk()
	}
}

func newFullScan(readTimestamp uint64) *pb.Request {
	return &pb.Request{Scan: &pb.ScanRequest{Span: pb.NewSpan(keyspan.Span{}), ReadTimestamp: readTimestamp}}
}

// requireProgress fails the run unless findProblem returns nil within progressTimeout.
func (cluster *cluster) requireProgress(findProblem func() error) {
	if !cluster.waitUntil(func() bool { return findProblem() == nil }, progressTimeout) && cluster.failure == nil {
		cluster.reportFailure("no progress: %w\n%s", findProblem(), cluster.describeReplicas())
	}
}

// requireSuccess repeats an operation until it succeeds.
func (cluster *cluster) requireSuccess(description string, start func(done func(*pb.Error))) {
	isRunning, outcome := false, errors.New("no response")
	cluster.requireProgress(func() error {
		if outcome == nil {
			return nil
		}
		if !isRunning {
			isRunning = true
			start(func(failure *pb.Error) {
				if isRunning, outcome = false, nil; failure != nil {
					outcome = failure
				}
			})
		}
		return fmt.Errorf("%s: %w", description, outcome)
	})
}

// shardReplicas lists the running replicas of one shard.
type shardReplicas struct {
	// descriptor is the newest among them.
	descriptor *pb.ShardDescriptor
	infos      map[identity.NodeID]store.ReplicaInfo
	// expectedCount is the replication factor.
	expectedCount int
}

func (cluster *cluster) listShards() (shards []*shardReplicas) {
	for _, machine := range cluster.listRunning() {
		for _, info := range machine.node.Store.ListReplicas() {
			index := slices.IndexFunc(shards, func(shard *shardReplicas) bool { return shard.descriptor.Id == info.Descriptor.Id })
			if index < 0 {
				index = len(shards)
				shards = append(shards, &shardReplicas{info.Descriptor, map[identity.NodeID]store.ReplicaInfo{}, cluster.getReplicationFactor()})
			}
			shards[index].infos[machine.id] = info
			if info.Descriptor.Generation > shards[index].descriptor.Generation {
				shards[index].descriptor = info.Descriptor
			}
		}
	}
	return shards
}

// findProblem returns nil if every machine runs, and every shard has a leader and all its voters verified.
func (cluster *cluster) findProblem() error {
	for _, machine := range cluster.machines {
		if machine.node == nil {
			return fmt.Errorf("machine %d (node %d) does not run", machine.index, machine.id)
		}
	}
	if id := cluster.successor.plan.GetSuccessorId(); id != cluster.successor.finishedID {
		return fmt.Errorf("the recovery that founded cluster %d is unfinished", id)
	}
	shards := cluster.listShards()
	if expected := cluster.replication.countRemainingShards(); len(shards) < expected {
		return fmt.Errorf("%d shards have a running replica, expected %d", len(shards), expected)
	}
	for _, shard := range shards {
		if err := shard.findProblem(); err != nil {
			return err
		}
	}
	return cluster.findUnfinishedMerge()
}

func (shard *shardReplicas) findProblem() error {
	descriptor, leaderCount := shard.descriptor, 0
	if len(descriptor.Replicas) != shard.expectedCount {
		return fmt.Errorf("shard %d has %d replicas", descriptor.Id, len(descriptor.Replicas))
	}
	for _, member := range descriptor.Replicas {
		info := shard.infos[member.GetNode()]
		if info.Descriptor.GetGeneration() != descriptor.Generation || !info.IsVerified || info.Leader == 0 {
			return fmt.Errorf("the replica of shard %d on node %d does not serve", descriptor.Id, member.GetNode())
		}
		leaderCount += int(countIf(info.IsLeader))
	}
	if leaderCount != 1 {
		return fmt.Errorf("shard %d has %d leaders", descriptor.Id, leaderCount)
	}
	return nil
}

// describeReplicas lists the replicas of the shards that do not serve, and the nodes' watermarks.
func (cluster *cluster) describeReplicas() string {
	var text strings.Builder
	for _, shard := range cluster.listShards() {
		for _, id := range slices.Sorted(maps.Keys(shard.infos)) {
			if info := shard.infos[id]; shard.findProblem() != nil {
				fmt.Fprintf(&text, "shard %d on node %d: generation %d %s, leader %d, term %d, verified %t, intact %t, indexes %d/%d/%d\n",
					shard.descriptor.Id, id, info.Descriptor.Generation, describeMembers(info.Descriptor), info.Leader, info.Term,
					info.IsVerified, info.IsIntact, info.AppliedIndex, info.CommitIndex, info.LastIndex)
				for _, follower := range info.Followers {
					fmt.Fprintf(&text, "  follower %d: live %t, verified %t, match %d\n", follower.ID.GetNode(), follower.IsLive, follower.IsVerified, follower.MatchIndex)
				}
			}
		}
	}
	fmt.Fprintf(&text, "damaged nodes: %v\n", slices.Sorted(maps.Keys(cluster.damaged)))
	for _, machine := range cluster.listRunning() {
		fmt.Fprintf(&text, "node %d: erased through %d, corrupt shards %v; ", machine.id, machine.node.Store.Watermarks.GetErasedThrough(), machine.node.Store.Repair.ListCorruptShards())
	}
	return text.String()
}

func describeMembers(descriptor *pb.ShardDescriptor) (text string) {
	for _, member := range descriptor.Replicas {
		text += fmt.Sprintf("%d%c", member.GetNode(), "vlio"[member.Role])
	}
	return text
}

// checkReplicas has the checker judge the final state and an earlier one, and compares the digests
// of every replica at the final one.
func (cluster *cluster) checkReplicas(client *client) {
	// The hold keeps the timestamps that follow readable, however short the history is.
	cluster.requireSuccess("a hold of every key", func(done func(*pb.Error)) { cluster.createHold(finalHoldName, keyspan.Span{}, 0, done) })
	client.runRead(newFullScan(cluster.drawTimestamp()), func(*pb.Error) {})
	cluster.requireSuccess("equal digests", func(done func(*pb.Error)) {
		client.runRead(newFullScan(0), func(failure *pb.Error) {
			if failure != nil {
				done(failure)
				return
			}
			cluster.compareDigests(hlc.Timestamp(cluster.history.reads[len(cluster.history.reads)-1].Timestamp), done)
		})
	})
	cluster.releaseHolds()
}

// compareDigests calls done with the last refusal among the voters of all shards, or nil.
func (cluster *cluster) compareDigests(timestamp hlc.Timestamp, done func(*pb.Error)) {
	var lastFailure *pb.Error
	remainingCount := 1
	finish := func(failure *pb.Error) {
		if failure != nil {
			lastFailure = failure
		}
		if remainingCount--; remainingCount == 0 {
			done(lastFailure)
		}
	}
	for _, replicas := range cluster.listShards() {
		id, span, timestamp := replicas.descriptor.GetShardID(), replicas.descriptor.GetKeySpan(), timestamp
		if id.IsSystem() { // No hold applies to it.
			timestamp = hlc.FromTime(cluster.world.GetWallTime())
			for _, info := range replicas.infos { // Wrong clocks may have moved it ahead.
				timestamp = max(timestamp, info.GCThreshold)
			}
		}
		var expected *shard.Digest
		for _, member := range replicas.descriptor.Replicas {
			remainingCount++
			cluster.computeDigest(member.GetNode(), id, span, timestamp, func(actual shard.Digest, failure *pb.Error) {
				if failure == nil && expected == nil {
					expected = &actual
				} else if failure == nil && actual != *expected {
					cluster.reportFailure("divergence: shard %d at %d has digest %+v on node %d, expected %+v", id, timestamp, actual, member.GetNode(), *expected)
				}
				cluster.counts["checked: digests"]++
				finish(failure)
			})
		}
	}
	finish(nil)
}

func (cluster *cluster) computeDigest(node identity.NodeID, id identity.ShardID, span keyspan.Span, timestamp hlc.Timestamp,
	done func(shard.Digest, *pb.Error),
) {
	isDone := false
	finish := func(digest shard.Digest, failure *pb.Error) {
		if !isDone {
			isDone = true
			done(digest, failure)
		}
	}
	fail := func(cause any) {
		finish(shard.Digest{}, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d on node %d: %v", id, node, cause))
	}
	holder := cluster.findMachine(node)
	if holder == nil || holder.node == nil {
		fail("the node is down")
		return
	}
	holder.onStop = append(holder.onStop, func() { fail("the node stopped") })
	local := holder.node.Store
	holder.process.Post(func() {
		local.WaitForTimestamp(id, span, timestamp, func(machine *shard.Machine, failure *pb.Error) {
			if failure != nil {
				fail(failure)
				return
			}
			digest, err := machine.ComputeDigest(span, timestamp)
			if err == nil {
				finish(digest, nil)
				return
			}
			if !errors.As(err, &failure) {
				local.Scrubber.ReportStorageError(machine, err)
			}
			fail(err)
		})
	})
}
