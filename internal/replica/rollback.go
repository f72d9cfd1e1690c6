package replica

import (
	"fmt"

	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// findRollback returns the proof in a leader's message that this Current replica has lost entries, or nil. A heartbeat
// names an entry that the replica has acknowledged in that term, and within a term no entry is replaced. So the
// proof holds however late the heartbeat is. Such a replica is on a machine that was restored with its memory.
func (replica *Replica) findRollback(message *raft.Message) error {
	if message.Type != raft.Heartbeat || message.Term < replica.raft.GetTerm() || !replica.rejoin.IsCurrent() ||
		message.LogTerm == 0 || message.Index <= replica.raft.GetCommitIndex() || replica.group.GetTerm(message.Index) == message.LogTerm {
		return nil
	}
	return fmt.Errorf("%w: the log lacks entry %d, which this replica acknowledged in term %d; its machine was rolled back",
		lsm.ErrCorruption, message.Index, message.Term)
}
