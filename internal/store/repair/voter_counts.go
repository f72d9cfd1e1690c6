package repair

import (
	"fmt"
	"path/filepath"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/manifest"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/volume"
)

// Up to format version 5, a shard could gain voters. Copies of its disks from before that are a quorum of their own configuration.

// CheckVoterCounts returns an error if a replica's shard has fewer than replicationFactor voters. Call it before the loop runs.
func (manager *Manager) CheckVoterCounts(replicationFactor int) error {
	for local := range manager.Replicas.ListShards() {
		if local.Replica == nil {
			continue
		}
		voterCount, err := local.Replica.CountCommittedVoters()
		if err != nil {
			return err
		}
		if voterCount < replicationFactor {
			return fmt.Errorf("the voter count of shard %d is %d, below the replication factor %d: the tables and the log are copies from "+
				"before the cluster grew; empty %s, and start the node again", local.ID, voterCount, replicationFactor, manager.DataDirectory)
		}
	}
	return nil
}

// storedMembership is what a replica's files say about its number of voters.
type storedMembership struct {
	// configurations is in log order, and begins with that of the checkpoint.
	configurations []storedConfiguration
	commitIndex    uint64
}

type storedConfiguration struct {
	index      uint64
	voterCount int
}

// ReadVoterCounts returns the number of voters in the last committed configuration of each replica in dataDirectory.
// It modifies no file. It skips unreadable data, which a start reports or repairs.
func ReadVoterCounts(fileSystem env.FS, dataDirectory string) map[identity.ShardID]int {
	checkpoints, _ := manifest.ReadFile(fileSystem, filepath.Join(dataDirectory, volume.TableDirectoryName, manifest.FileName))
	memberships := map[raftlog.GroupKey]*storedMembership{}
	for _, checkpoint := range checkpoints {
		state, err := shard.ReadCheckpointState(checkpoint.Metadata)
		if err == nil {
			key := raftlog.GroupKey{ShardID: identity.ShardID(checkpoint.ShardId), ReplicaID: identity.ReplicaID(checkpoint.ReplicaId)}
			memberships[key] = &storedMembership{[]storedConfiguration{{state.AppliedIndex, state.Descriptor.CountVoters()}}, state.AppliedIndex}
		}
	}
	_, _ = raftlog.Scan(fileSystem, filepath.Join(dataDirectory, volume.LogDirectoryName), func(_ uint64, record *raftlog.Record) {
		if membership := memberships[record.Key]; membership != nil {
			membership.addRecord(record)
		}
	})
	voterCounts := map[identity.ShardID]int{}
	for key, membership := range memberships {
		membership.truncateAfter(membership.commitIndex)
		voterCounts[key.ShardID] = membership.configurations[len(membership.configurations)-1].voterCount
	}
	return voterCounts
}

// truncateAfter removes the logged configurations above lastIndex.
func (membership *storedMembership) truncateAfter(lastIndex uint64) {
	lastIndex = max(lastIndex, membership.configurations[0].index)
	membership.configurations = slices.DeleteFunc(membership.configurations,
		func(configuration storedConfiguration) bool { return configuration.index > lastIndex })
}

func (membership *storedMembership) addRecord(record *raftlog.Record) {
	membership.truncateAfter(record.PreviousIndex)
	membership.commitIndex = max(membership.commitIndex, record.State.Commit)
	for offset, logged := range record.Entries {
		entry := raft.Entry{Index: record.PreviousIndex + 1 + uint64(offset), Data: logged.Data}
		header, err := shard.ReadEntryHeader(entry)
		if err != nil || !header.ChangesDescriptor || entry.Index <= membership.configurations[0].index {
			continue
		}
		_, commands, err := shard.DecodeEntry(entry)
		if err == nil && commands[0].GetChangeReplicas() != nil {
			changed := &pb.ShardDescriptor{Replicas: commands[0].GetChangeReplicas().Replicas}
			membership.configurations = append(membership.configurations, storedConfiguration{entry.Index, changed.CountVoters()})
		}
	}
}
