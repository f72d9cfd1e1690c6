package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A witness proves that nothing ran on its own machine after the log's end. It cannot know that a
// copy of the disk has run on another machine. That copy had no witness, so it counted for nothing
// until a majority without it had logged a Rejoin. Every quorum that includes the outdated disk
// therefore includes a replica that holds that record. journal/moved-directories.md has the argument.

// getRejoinTimestamp returns the timestamp of the last rejoin that belongs to this disk. A rejoin
// that an unverified replica applies may belong to another copy.
func (replica *Replica) getRejoinTimestamp() hlc.Timestamp {
	if replica.verification.isVerified {
		return max(replica.verification.rejoinTimestamp, replica.state.Rejoins.GetTimestamp(replica.id))
	}
	return replica.verification.rejoinTimestamp
}

func (replica *Replica) recordRejoins(entry *raftpb.Entry) error {
	header, commands, err := shard.DecodeEntry(entry)
	for offset, command := range commands {
		if rejoin := command.GetRejoin(); rejoin != nil {
			replica.loggedRejoins = replica.loggedRejoins.Add(rejoin, header.FirstTimestamp+hlc.Timestamp(offset))
		}
	}
	return err
}

func makeRejoin(id identity.ReplicaID) *shardpb.Command {
	return &shardpb.Command{Kind: &shardpb.Command_Rejoin{Rejoin: &shardpb.Rejoin{ReplicaId: uint64(id)}}}
}

// proposeRejoinOfAll logs the first command of a recovery election's winner, and returns its
// timestamp. That does not come from the clock, which may not have been compared with its peers' yet.
func (replica *Replica) proposeRejoinOfAll() hlc.Timestamp {
	var builder shard.EntryBuilder
	builder.AddCommand(makeRejoin(0))
	replica.highestLogTimestamp = max(replica.highestLogTimestamp+1, hlc.MinValidTimestamp)
	replica.stepProposal(&raftpb.Entry{Data: builder.Finish(replica.highestLogTimestamp)})
	return replica.highestLogTimestamp
}

// proposeRejoin adds a Rejoin for the replica id to a leader's batch.
func (replica *Replica) proposeRejoin(id identity.ReplicaID) {
	previousSize := replica.leadership.batch.GetSize()
	replica.leadership.batch.AddCommand(makeRejoin(id))
	replica.leadership.isUrgent = true
	replica.addProposal(proposal{done: func(shard.Result) {}}, previousSize)
}

// readMembership returns the replicas and rejoins as of the log's last entry.
func (replica *Replica) readMembership() (*shardpb.Membership, error) {
	latest := &pb.ShardDescriptor{Generation: replica.state.Descriptor.Generation, Replicas: replica.state.Descriptor.Replicas}
	for _, index := range replica.descriptorChangeIndexes {
		entries, err := replica.group.Entries(index, index+1, 0)
		var commands []*shardpb.Command
		if err == nil {
			_, commands, err = shard.DecodeEntry(entries[0])
		}
		if err != nil {
			return nil, fmt.Errorf("read entry %d of shard %d: %w", index, replica.shardID, err)
		}
		latest.Generation++
		if change := commands[0].GetChangeReplicas(); change != nil {
			latest.Replicas = change.Replicas
		}
	}
	return &shardpb.Membership{Shard: latest, Rejoins: replica.loggedRejoins}, nil
}

// isOutdated reports whether one of replies knows a rejoin of subject's replica that its disk did not complete.
func isOutdated(subject probeReply, replies []probeReply) bool {
	return subject.flags&flagVerified == 0 && slices.ContainsFunc(replies, func(reply probeReply) bool {
		return shard.Rejoins(reply.membership.Rejoins).GetTimestamp(subject.id) > subject.rejoinTimestamp
	})
}

// verifyByWitness reports whether the intact replicas among replies, which include this one's, are
// a quorum. If so, and this replica is among them, it becomes verified. They must also be a quorum
// of each later configuration that they know, under which a rejoin may have been committed.
func (replica *Replica) verifyByWitness(replies []probeReply) bool {
	isIntact := func(id identity.ReplicaID) bool {
		return slices.ContainsFunc(replies, func(reply probeReply) bool {
			return reply.id == id && reply.flags&flagIntact != 0 && !isOutdated(reply, replies)
		})
	}
	if replica.verification.isIntact && !isIntact(replica.id) {
		replica.host.stats.OutdatedCopies++
	}
	if !replica.getElectorate().HasQuorum(isIntact) {
		return false
	}
	generation := replica.state.Descriptor.Generation
	for _, reply := range replies {
		if latest := reply.membership.Shard; latest.GetGeneration() > replica.state.Descriptor.Generation {
			if isIntact(reply.id) && !latest.HasQuorum(isIntact) {
				return false
			}
			generation = max(generation, latest.Generation)
		}
	}
	if isIntact(replica.id) {
		replica.host.stats.WitnessVerifications++
		replica.becomeVerified()
		replica.verification.witnessGeneration = generation
	}
	return true
}
