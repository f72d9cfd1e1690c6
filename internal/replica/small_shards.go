package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Below minRedundantVoterCount, old disks can be all the voters of a shard, and no file shows whether it has grown since.
// The evidence is HostOptions.JoinAddressCount, which a restore of the data directory does not change. Such a shard grows
// only with a voter that counts its replica as having lost data unless its disk is witnessed. Each election needs that voter.
//
// This does not cover a witnessed disk that a moved node has left behind (journal/bug-left-behind-copy-serves.md), or
// two old disks and a third voter that has missed the growth (journal/bug-three-founders-serve.md).

// minRedundantVoterCount exceeds the number of old disks in the fault model.
const minRedundantVoterCount = 3

// WaitReasonPossibleGrowth is the Status.WaitReason of a replica whose shard may have voters that its disk does not know.
const WaitReasonPossibleGrowth = "the disk may be a copy from before the shard had more voters, because --join does not have one address " +
	"for each of its voters; if the disk was restored, wait for the other nodes or empty it, and otherwise run 'tidemark recover'"

func countVoters(descriptor *pb.ShardDescriptor) (voterCount int) {
	for _, member := range descriptor.Replicas {
		if member.IsVoter() {
			voterCount++
		}
	}
	return voterCount
}

// CheckGrowth reports why this node must not give the shard a new voter, in addition to or in place of another.
func (replica *Replica) CheckGrowth() *pb.Error {
	voters := replica.getVoterConfiguration()
	voterCount := countVoters(voters)
	if voterCount >= minRedundantVoterCount || voterCount != replica.host.JoinAddressCount {
		return nil
	}
	if replica.leadership != nil && slices.ContainsFunc(replica.leadership.followers, func(follower *follower) bool {
		return follower.permitsPairGrowth && voters.FindReplica(follower.ID.GetNode()).IsVoter()
	}) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the --join of node %d limits the cluster's size to %d; "+
		"to add a node, first restart each running node with more addresses in --join", replica.host.Node, voterCount)
}

// permitsPairGrowth reports whether this replica would wait on an old disk from its shard's configuration of two voters.
// Larger shards save the flag's bytes in each message.
func (replica *Replica) permitsPairGrowth() bool {
	return replica.host.JoinAddressCount != 2 && countVoters(replica.getVoterConfiguration()) == 2
}

// mayHaveMissedGrowth reports whether the replica is a voter of a configuration that old disks could complete after its shard has left it.
func (replica *Replica) mayHaveMissedGrowth() bool {
	voters := replica.getVoterConfiguration()
	voterCount := countVoters(voters)
	return voterCount < minRedundantVoterCount && voterCount != replica.host.JoinAddressCount && voters.FindReplica(replica.host.Node).IsVoter()
}
