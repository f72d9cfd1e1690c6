package replica

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// MessageKind selects the meaning of a Message's fields.
type MessageKind uint8

// The message kinds. The values are part of the peer protocol.
const (
	// KindRaft carries Raft.
	KindRaft MessageKind = iota + 1
	// KindConfirm asks whether Term is still current. The receiver's incarnation and Round hold the readindex.Round.
	KindConfirm
	// KindConfirmReply repeats a KindConfirm whose term is current. The sender's incarnation and Index hold its readindex.Epoch.
	KindConfirmReply
	// KindTimestampRequest asks the leader to commit an entry at or above Timestamp.
	KindTimestampRequest
	// KindLeaderQuery asks whether the receiver still leads in Term.
	KindLeaderQuery
	// KindNotLeader says that the sender does not lead in Term.
	KindNotLeader
	// KindProbe is a rejoin.Probe. Index is that of the sender's admission, and Timestamp that of its last Rejoin.
	// Round is KnownRejoin.
	KindProbe
	// KindProbeReply is a rejoin.ProbeReply, with the sender's Term and Generation, and the Index and LogTerm of its
	// last entry. Timestamp is that of its last Rejoin, and Payload a shardpb.Membership.
	KindProbeReply
	// KindAdmission is a rejoin.Admission with Term, Index and Timestamp. The leader believes the receiver to
	// hold the entry at MatchIndex with LogTerm.
	KindAdmission
	// KindTermRequest asks the leader of Term to hand over, which resets its match indexes.
	KindTermRequest
	// KindNomination is a rejoin.Nomination. Payload has the participants.
	KindNomination
	// KindMissing says that the sender's node has no usable replica with the ID in From.
	KindMissing
	// KindRemoved says that a committed descriptor no longer has the receiver.
	KindRemoved
	// KindApplied has the Index and LogTerm of the sender's last applied entry. Generation is
	// that of its descriptor, and Timestamp its highest applied one.
	KindApplied
	// KindErased says that the replica in From has left its shard and was erased.
	KindErased
	// KindCheckpointRequest asks a follower to flush its write buffer, because a split will follow.
	KindCheckpointRequest
	// KindNodeConfirm is a KindConfirm to a node, without a shard or a term.
	KindNodeConfirm
	// KindNodeConfirmReply is the KindConfirmReply to every KindNodeConfirm.
	KindNodeConfirmReply
	kindLimit
)

// messageFlags qualify a Message.
type messageFlags uint32

const (
	flagVerified       messageFlags = 1 << iota // The sender is Current.
	flagIntact                                  // The sender has lost no state.
	flagLeader                                  // The sender leads.
	flagIncarnations                            // The header has the two incarnations.
	flagDiskFull                                // The sender's disk has no space for puts.
	flagLazy                                    // The message is not worth a packet of its own, and neither is its response.
	flagReject                                  // Encodes Raft.IsRejected.
	flagForced                                  // Encodes Raft.IsForced.
	flagNeedsSnapshot                           // On KindApplied: the sender's log lacks the receiver's entry.
	flagDataLoss                                // The sender knows that it has lost data, and has not been Current since.
	flagLagging                                 // The sender applies entries at least LagThreshold after their commit.
	flagRejoin                                  // The header has receiverRejoin.
	flagNoPointDeletes                          // DiskState.RefusesPointDeletes of the sender.
	flagNoWrites                                // DiskState.RefusesWrites of the sender.
	_                                           // Release 0.7.0 sets these two
	_                                           // only with flagNoWrites.
	flagRecentLag                               // The sender has lagged within lagMemory.
	flagQuorumHasSpace                          // On an append: the shard commits without the replicas that refuse point deletes.
)

// Message goes from one replica of a shard to another.
type Message struct {
	Kind     MessageKind
	flags    messageFlags
	Shard    identity.ShardID
	From, To identity.ReplicaID
	// The incarnations are set on the messages of package rejoin.
	senderIncarnation, receiverIncarnation rejoin.Incarnation
	// receiverRejoin is the receiver's latest Rejoin in the log of the sender of a vote request, a heartbeat or a KindConfirm.
	// A KindConfirmReply repeats it.
	receiverRejoin rejoin.Rejoin
	// rank is the receiver's in the order of succession. A leader sets it on KindRaft.
	rank int
	// Floor is that of the sender's node.
	Floor hlc.Timestamp

	Term, Index, LogTerm, MatchIndex, Round, Generation uint64
	Timestamp                                           hlc.Timestamp
	Payload                                             []byte
	Raft                                                raft.Message
}

func (message *Message) hasFlag(flag messageFlags) bool { return message.flags&flag != 0 }
