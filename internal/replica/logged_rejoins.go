package replica

import (
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/replica/readindex"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// loggedRejoin is a Rejoin command with its position in the log.
type loggedRejoin struct {
	command     *shardpb.Rejoin
	index, term uint64
	timestamp   hlc.Timestamp
}

// listRejoins returns the Rejoin commands of entry.
func listRejoins(entry raft.Entry) (rejoins []loggedRejoin, err error) {
	header, commands, err := shard.DecodeEntry(entry)
	for offset, command := range commands {
		if logged := command.GetRejoin(); logged != nil {
			rejoins = append(rejoins, loggedRejoin{logged, entry.Index, entry.Term, header.FirstTimestamp + hlc.Timestamp(offset)})
		}
	}
	return rejoins, err
}

// recordRejoins replaces the rejoins from entry's index on by those of entry.
func (replica *Replica) recordRejoins(entry raft.Entry, header shard.EntryHeader) error {
	recent := replica.recentRejoins
	if !header.HasRejoin && (len(recent) == 0 || recent[len(recent)-1].index < entry.Index) {
		return nil
	}
	added, err := listRejoins(entry)
	if err != nil {
		return err
	}
	replica.recentRejoins = append(slices.DeleteFunc(recent, func(logged loggedRejoin) bool {
		return logged.index <= replica.state.AppliedIndex || logged.index >= entry.Index
	}), added...)
	replica.loggedRejoins, replica.fence.rejoinIndex, replica.fence.rejoinTerm = replica.state.Rejoins, 0, 0
	for _, logged := range replica.recentRejoins {
		replica.loggedRejoins = replica.loggedRejoins.Add(logged.command, logged.timestamp)
		replica.fence.rejoinIndex, replica.fence.rejoinTerm = logged.index, logged.term
	}
	for _, logged := range added {
		if follower := replica.leadership.findFollower(identity.ReplicaID(logged.command.ReplicaId)); follower != nil {
			follower.confirmation = readindex.Follower{} // Its grant may be of the copy that the Rejoin supersedes.
		}
	}
	return nil
}
