package replica

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/shard"
)

// checkRaftMessage runs before the replica answers message. See rejoin.Machine.IsSupersededBy.
func (driver *rejoinDriver) checkRaftMessage(message *Message) {
	replica, request := driver.replica, &message.Raft
	// An outdated sender's Rejoin may have been overwritten, and gets no positive answer.
	if request.Term < replica.raft.GetTerm() || request.Type == raft.Vote && !replica.raft.IsLogUpToDate(request.Index, request.LogTerm) {
		return
	}
	driver.checkRejoin(message.receiverRejoin, replica.appliedRejoinTimestamp)
	for _, entry := range request.Entries {
		if header, _ := shard.ReadEntryHeader(entry); !header.HasRejoin {
			continue
		}
		rejoins, _ := listRejoins(entry) // recordEntries reports a malformed entry.
		for _, logged := range rejoins {
			if id := identity.ReplicaID(logged.command.ReplicaId); id == 0 || id == replica.id {
				driver.checkRejoin(rejoin.Rejoin{Timestamp: logged.timestamp, Incarnation: rejoin.Incarnation(logged.command.Incarnation)},
					replica.appliedRejoinTimestamp)
			}
		}
	}
}

// checkRejoin makes the replica Unproven if seen, a Rejoin of it, supersedes its incarnation.
func (driver *rejoinDriver) checkRejoin(seen rejoin.Rejoin, appliedRejoinTimestamp hlc.Timestamp) {
	if seen.Timestamp == 0 || !driver.IsSupersededBy(seen, appliedRejoinTimestamp) {
		return
	}
	replica := driver.replica
	replica.logger.Warn("another copy of this data directory has run, or the shard was recovered without it; the replica catches up before it votes")
	replica.host.stats.OutdatedCopies++
	driver.Restart(replica.host.drawIncarnation(), appliedRejoinTimestamp)
	replica.election.cancelCampaign()
	if replica.raft.GetRole() != raft.Follower {
		replica.raft.StepDown()
	}
	driver.storeHardState()
	replica.requestTick()
	replica.observeRaft()
}

// findLoggedRejoin returns the latest Rejoin of peer in the checkpoint and the log.
func (replica *Replica) findLoggedRejoin(peer identity.ReplicaID) rejoin.Rejoin {
	return rejoin.FindRejoin(replica.loggedRejoins, peer)
}
