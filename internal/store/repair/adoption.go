package repair

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/store/verification"
	"github.com/wilvane/tidemark/internal/store/volume"
)

const (
	// AdoptionFileName exists in the data directory while an AdoptionCheck is unfinished.
	AdoptionFileName = "adopted-files"

	adoptionPollInterval = 50 * time.Millisecond
	// MaxComparisonDelay bounds the delay between the comparisons of a shard, which doubles each time.
	MaxComparisonDelay = 10 * time.Second
	// comparisonTimeout covers the leader's queue. A later request joins the same comparison.
	comparisonTimeout = 30 * time.Second
)

// AdoptionCheck keeps clients from the replicas of a node that has adopted files without an owner, until their rows are
// known to equal those of their peers. Nothing in such a file shows its cluster. See journal/bugs/known-foreign-file.md.
type AdoptionCheck struct {
	manager *Manager
	// A replica serves clients once every voter has matched it: a voter with a foreign log may have replicated the end of that
	// to all others. It sends snapshots once a majority has, because the remaining voters may need one to answer.
	matchedByAll, matchedByMajority shardSet
	attempts                        map[identity.ShardID]*comparisonAttempt
}

// shardSet holds shards by their spans, so that it includes the parts of a later split.
type shardSet struct {
	systemSpans, dataSpans []keyspan.Span
}

func (set *shardSet) getSpans(id identity.ShardID) *[]keyspan.Span {
	if id.IsSystem() {
		return &set.systemSpans
	}
	return &set.dataSpans
}

func (set *shardSet) addShard(descriptor *pb.ShardDescriptor) {
	spans := set.getSpans(descriptor.GetShardID())
	*spans = keyspan.Merge(append(*spans, descriptor.GetKeySpan()))
}

func (set *shardSet) containsShard(local *Shard) bool {
	return slices.ContainsFunc(*set.getSpans(local.ID), func(span keyspan.Span) bool { return span.ContainsSpan(local.Span) })
}

type comparisonAttempt struct {
	isRunning       bool
	nextTime, delay time.Duration
	// conflict is the last difference that was found, or nil.
	conflict *pb.Error
}

// OpenAdoptionCheck starts or resumes the check. It runs before the owner files are written.
func (manager *Manager) OpenAdoptionCheck(hasUnownedFiles bool, recovered []lsm.Recovered) error {
	options, path := &manager.Options, filepath.Join(manager.DataDirectory, AdoptionFileName)
	hasUnownedTable := slices.ContainsFunc(recovered, func(found lsm.Recovered) bool {
		return found.Err == nil && found.Tree.HasTableWithoutID()
	})
	_, err := volume.GetFileSize(options.FS, path)
	switch {
	case hasUnownedFiles || hasUnownedTable:
		err = volume.WriteMarkerFiles(options.FS, []string{path})
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	if err != nil {
		return err
	}
	manager.Adoption = &AdoptionCheck{manager: manager, attempts: map[identity.ShardID]*comparisonAttempt{}}
	options.Logger.Info("the node has adopted files of an earlier release, and compares its replicas with their peers before it serves them")
	return nil
}

// CheckShard returns an error unless clients may use shard id. A nil check permits all.
func (check *AdoptionCheck) CheckShard(id identity.ShardID) *pb.Error {
	if check == nil {
		return nil
	}
	for _, required := range []*Shard{check.manager.Replicas.FindShard(identity.DirectoryShardID), check.manager.Replicas.FindShard(id)} {
		if required == nil || check.isMatched(required) {
			continue
		}
		if attempt := check.attempts[required.ID]; attempt != nil && attempt.conflict != nil {
			return pb.NewError(attempt.conflict.Code, "%s", attempt.conflict.Message)
		}
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d has not yet compared shard %d with every voter after the upgrade",
			check.manager.NodeID, required.ID)
	}
	return nil
}

// isMatched is also true for the only voter of a shard, which has nothing to compare with.
func (check *AdoptionCheck) isMatched(local *Shard) bool {
	return check.matchedByAll.containsShard(local) ||
		local.Replica != nil && !local.Replica.GetState().Descriptor.HasOtherVoter(check.manager.NodeID)
}

// PermitsSnapshot reports whether the replica of shard id may replace the replica of a peer. A nil check permits all.
func (check *AdoptionCheck) PermitsSnapshot(id identity.ShardID) bool {
	if check == nil {
		return true
	}
	local := check.manager.Replicas.FindShard(id)
	return local != nil && (check.isMatched(local) || check.matchedByMajority.containsShard(local))
}

// IsComparingAdoptedFiles reports whether the node refuses clients until it has compared its replicas with their peers.
func (manager *Manager) IsComparingAdoptedFiles() bool { return manager.Adoption != nil }

// GetClientRefusal returns why the local replica of a data shard refuses clients, or an empty string.
func (manager *Manager) GetClientRefusal(id identity.ShardID) string {
	if id.IsSystem() {
		return ""
	}
	return manager.Adoption.CheckShard(id).GetMessage()
}

// PollShards requests the comparisons that are due, and repeats until every replica has passed. A nil check does nothing.
func (check *AdoptionCheck) PollShards() {
	if check == nil {
		return
	}
	options, IsComplete := &check.manager.Options, true
	for local := range check.manager.Replicas.ListShards() {
		if !check.isMatched(local) {
			IsComplete = false
			check.requestComparison(local.ID)
		}
	}
	if !IsComplete {
		options.Loop.Schedule(adoptionPollInterval, check.PollShards)
		return
	}
	check.manager.Adoption = nil
	options.Logger.Info("the comparison of the adopted files is complete")
	options.Executor.Submit(env.TaskBackground, func() {
		path := filepath.Join(options.DataDirectory, AdoptionFileName)
		err := errors.Join(options.FS.Remove(path), options.FS.SyncDirectory(options.DataDirectory))
		if err != nil {
			options.Logger.Warn("the next start may repeat the comparison of the adopted files", "error", err)
		}
	})
}

func (check *AdoptionCheck) requestComparison(id identity.ShardID) {
	if check.attempts[id] == nil {
		check.attempts[id] = &comparisonAttempt{delay: adoptionPollInterval / 2}
	}
	running := check.manager.Replicas.FindRunningReplica(id)
	if running == nil {
		return
	}
	options, attempt, route := &check.manager.Options, check.attempts[id], running.GetRoute()
	leader := identity.NodeID(route.GetLeaderNodeId())
	if leader == 0 || attempt.isRunning || options.Loop.GetMonotonicTime() < attempt.nextTime {
		return
	}
	attempt.isRunning = true
	options.Liveness.Watch(leader)
	request := &pb.ShardVerification{ShardId: uint64(id), Span: pb.NewSpan(route.Shard.GetKeySpan())}
	verification.RequestComparison(options.Endpoint, leader, request, comparisonTimeout, func(response *pb.ShardVerification, err error) {
		options.Liveness.Unwatch(leader)
		if err == nil {
			check.evaluateHashes(route.Shard, attempt, response.Replicas)
		}
		attempt.isRunning, attempt.delay = false, min(2*attempt.delay, MaxComparisonDelay)
		attempt.nextTime = options.Loop.GetMonotonicTime() + attempt.delay
	})
}

// evaluateHashes records how many voters have the hash of the local replica, unless a replica has another.
func (check *AdoptionCheck) evaluateHashes(descriptor *pb.ShardDescriptor, attempt *comparisonAttempt, digests []*pb.ReplicaDigest) {
	options, hashes := &check.manager.Options, map[identity.NodeID][]byte{}
	for _, digest := range digests {
		hashes[identity.NodeID(digest.NodeId)] = digest.Hash
	}
	var differingNodes []uint32
	for _, digest := range digests {
		if !bytes.Equal(digest.Hash, hashes[options.NodeID]) {
			differingNodes = append(differingNodes, digest.NodeId)
		}
	}
	var voterCount, answerCount int
	for _, member := range descriptor.Replicas {
		if member.IsVoter() {
			voterCount++
			if hashes[member.GetNode()] != nil {
				answerCount++
			}
		}
	}
	switch {
	case hashes[options.NodeID] == nil:
	case len(differingNodes) > 0:
		attempt.conflict = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the rows of shard %d on node %d differ from those on nodes %v, so one of them was upgraded with a file of another cluster; "+
				"see 'Files without an owner' in CHANGELOG.md", descriptor.Id, options.NodeID, differingNodes)
		options.Logger.Error("the node serves no client of a shard", "error", attempt.conflict)
	case answerCount == voterCount:
		check.matchedByAll.addShard(descriptor)
	case 2*answerCount > voterCount:
		check.matchedByMajority.addShard(descriptor)
	}
}
