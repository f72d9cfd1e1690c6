package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// A recovery election is safe because one of its voters has a current disk, which knows each later configuration.
// Below minRedundantVoterCount, old disks can be all the voters, and no file shows whether the shard has grown since.
// The evidence is HostOptions.JoinAddressCount, which a restore of the data directory does not change: a node either
// adds no voter to such a shard, or counts its unproven replica as having lost data. Each election needs that node's vote.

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
	voterCount := countVoters(replica.getVoterConfiguration())
	if voterCount >= minRedundantVoterCount || voterCount != replica.host.JoinAddressCount {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the --join of node %d limits the cluster's size to %d; "+
		"to add a node, first restart each running node with more addresses in --join", replica.host.Node, voterCount)
}

// mayHaveMissedGrowth reports whether the replica is a voter of a configuration that old disks could complete after its shard has left it.
func (replica *Replica) mayHaveMissedGrowth() bool {
	voters := replica.getVoterConfiguration()
	voterCount := countVoters(voters)
	return voterCount < minRedundantVoterCount && voterCount != replica.host.JoinAddressCount && voters.FindReplica(replica.host.Node).IsVoter()
}
