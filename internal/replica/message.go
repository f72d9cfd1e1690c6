package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// MessageKind selects the meaning of a Message's fields.
type MessageKind uint8

// The message kinds. The values are part of the peer protocol.
const (
	// KindRaft carries Raft. Index is the sender's commit index.
	KindRaft MessageKind = iota + 1
	// KindConfirm asks whether Term is still current. Nonce is the round.
	KindConfirm
	// KindConfirmReply repeats the Term and Nonce of a KindConfirm whose term is current.
	KindConfirmReply
	// KindTimestampRequest asks the leader to commit an entry at or above Timestamp.
	KindTimestampRequest
	// KindLeaderQuery asks whether the receiver still leads in Term.
	KindLeaderQuery
	// KindNotLeader says that the sender does not lead in Term.
	KindNotLeader
	// KindProbe is a rejoin.Probe. Index is that of the sender's admission, and Timestamp that of its last Rejoin.
	KindProbe
	// KindProbeReply is a rejoin.ProbeReply, with the sender's Term, and the Index and LogTerm of its
	// last entry. Timestamp is that of its last Rejoin, and Payload a shardpb.Membership.
	KindProbeReply
	// KindAdmission is a rejoin.Admission with Term and Index. The leader believes the receiver to
	// hold the entry at MatchIndex with LogTerm.
	KindAdmission
	// KindTermRequest asks the leader of Term to hand over, which resets its match indexes.
	KindTermRequest
	// KindNomination is a rejoin.Nomination. Payload is a pb.RecoveryPermit with the participants.
	KindNomination
	// KindMissing says that the sender's node has no usable replica with the ID in From.
	KindMissing
	// KindRemoved says that a committed descriptor no longer has the receiver.
	KindRemoved
	// KindApplied has the Index and LogTerm of the sender's last applied entry. Nonce is the
	// generation of its descriptor.
	KindApplied
	// KindErased says that the replica in From has left its shard and was erased.
	KindErased
	// KindCheckpointRequest asks a follower to flush its write buffer, because a split will follow.
	KindCheckpointRequest
	kindLimit
)

// messageFlags qualify a Message.
type messageFlags uint16

const (
	flagVerified      messageFlags = 1 << iota // The sender is Current.
	flagIntact                                 // The sender has lost no state.
	flagLeader                                 // The sender leads.
	flagIncarnations                           // The header has the two incarnations.
	flagDiskFull                               // The sender's disk has no space for puts.
	flagLazy                                   // The message is not worth a packet of its own, and neither is its response.
	flagReject                                 // Encodes Raft.Reject.
	flagNeedsSnapshot                          // On KindApplied: the sender's log lacks the receiver's entry.
	flagDataLoss                               // The sender knows that it has lost data, and has not been Current since.
	flagLagging                                // The sender applies entries at least LagThreshold after their commit.
)

// Message goes from one replica of a shard to another.
type Message struct {
	Kind     MessageKind
	flags    messageFlags
	Shard    identity.ShardID
	From, To identity.ReplicaID
	// The incarnations are set on votes, vote requests and the messages of package rejoin.
	senderIncarnation, receiverIncarnation rejoin.Incarnation
	// Floor is that of the sender's node.
	Floor hlc.Timestamp

	Term, Index, LogTerm, MatchIndex, Nonce uint64
	Timestamp                               hlc.Timestamp
	Payload                                 []byte
	Raft                                    *raftpb.Message
}

func (message *Message) hasFlag(flag messageFlags) bool { return message.flags&flag != 0 }

// encoder converts messages to the parts of a transport message, without copying entry data.
type encoder struct {
	header []byte
	parts  [][]byte
}

// encodeMessage returns parts that are valid until the next call.
func (encoder *encoder) encodeMessage(message *Message) [][]byte {
	flags, raftMessage := message.flags, message.Raft
	if raftMessage.GetReject() {
		flags |= flagReject
	}
	if message.senderIncarnation|message.receiverIncarnation != 0 {
		flags |= flagIncarnations
	}
	header := append(encoder.header[:0], byte(message.Kind))
	header = appendNumbers(header, uint64(flags), uint64(message.Shard), uint64(message.From), uint64(message.To), message.Index)
	if flags&flagIncarnations != 0 {
		header = appendNumbers(header, uint64(message.senderIncarnation), uint64(message.receiverIncarnation))
	}
	header = appendNumbers(header, uint64(message.Floor))
	clear(encoder.parts)
	parts := append(encoder.parts[:0], nil)
	if message.Kind != KindRaft {
		header = appendNumbers(header, message.Term, message.LogTerm, message.MatchIndex, message.Nonce, uint64(message.Timestamp))
		parts = append(parts, message.Payload)
	} else {
		header = appendNumbers(header, uint64(raftMessage.GetType()), raftMessage.GetTerm(), raftMessage.GetLogTerm(),
			raftMessage.GetIndex(), raftMessage.GetCommit(), raftMessage.GetRejectHint(),
			uint64(len(raftMessage.Context)), uint64(len(raftMessage.Entries)))
		for _, entry := range raftMessage.Entries {
			header = appendNumbers(header, uint64(entry.GetType()), entry.GetTerm(), uint64(len(entry.Data)))
			parts = append(parts, entry.Data)
		}
		parts = append(parts, raftMessage.Context)
	}
	parts[0] = header
	encoder.header, encoder.parts = header, parts
	return parts
}

func appendNumbers(destination []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		destination = binary.AppendUvarint(destination, number)
	}
	return destination
}

var errTruncatedMessage = errors.New("replica message is truncated")

// decoder reads numbers and byte strings, and remembers the first failure.
type decoder struct {
	remaining []byte
	err       error
}

func (decoder *decoder) readNumber() uint64 {
	number, length := binary.Uvarint(decoder.remaining)
	if length <= 0 {
		decoder.err = errTruncatedMessage
		return 0
	}
	decoder.remaining = decoder.remaining[length:]
	return number
}

func (decoder *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(decoder.remaining)) {
		decoder.err = errTruncatedMessage
		return nil
	}
	if length == 0 {
		return nil
	}
	result := decoder.remaining[:length:length]
	decoder.remaining = decoder.remaining[length:]
	return result
}

// DecodeMessage parses payload. Entry data in the result aliases payload.
func DecodeMessage(payload []byte) (Message, error) {
	if len(payload) == 0 {
		return Message{}, errTruncatedMessage
	}
	message := Message{Kind: MessageKind(payload[0])}
	if message.Kind == 0 || message.Kind >= kindLimit {
		return Message{}, fmt.Errorf("replica message has unknown kind %d", message.Kind)
	}
	decoder := decoder{remaining: payload[1:]}
	message.flags = messageFlags(decoder.readNumber())
	message.Shard = identity.ShardID(decoder.readNumber())
	message.From = identity.ReplicaID(decoder.readNumber())
	message.To = identity.ReplicaID(decoder.readNumber())
	message.Index = decoder.readNumber()
	if message.hasFlag(flagIncarnations) {
		message.senderIncarnation = rejoin.Incarnation(decoder.readNumber())
		message.receiverIncarnation = rejoin.Incarnation(decoder.readNumber())
	}
	message.Floor = hlc.Timestamp(decoder.readNumber())
	if message.Kind == KindRaft {
		message.Raft = decoder.readRaftMessage(&message)
	} else {
		message.Term, message.LogTerm, message.MatchIndex = decoder.readNumber(), decoder.readNumber(), decoder.readNumber()
		message.Nonce, message.Timestamp = decoder.readNumber(), hlc.Timestamp(decoder.readNumber())
		message.Payload = decoder.readBytes(uint64(len(decoder.remaining)))
	}
	return message, decoder.err
}

// raftMessageStorage holds a Raft message and the targets of its pointer fields in one allocation.
type raftMessageStorage struct {
	message                                            raftpb.Message
	from, to, term, logTerm, index, commit, rejectHint uint64
	messageType                                        raftpb.MessageType
	isReject                                           bool
}

// entryStorage does the same for an entry.
type entryStorage struct {
	entry                   raftpb.Entry
	term, index, dataLength uint64
	entryType               raftpb.EntryType
}

func (decoder *decoder) readRaftMessage(envelope *Message) *raftpb.Message {
	storage := &raftMessageStorage{from: uint64(envelope.From), to: uint64(envelope.To), isReject: envelope.hasFlag(flagReject)}
	storage.messageType = raftpb.MessageType(decoder.readNumber())
	storage.term, storage.logTerm, storage.index = decoder.readNumber(), decoder.readNumber(), decoder.readNumber()
	storage.commit, storage.rejectHint = decoder.readNumber(), decoder.readNumber()
	message := &storage.message
	message.Type, message.From, message.To, message.Term = &storage.messageType, &storage.from, &storage.to, &storage.term
	message.LogTerm, message.Index, message.Commit = &storage.logTerm, &storage.index, &storage.commit
	message.Reject, message.RejectHint = &storage.isReject, &storage.rejectHint

	contextLength, entryCount := decoder.readNumber(), decoder.readNumber()
	if entryCount > uint64(len(decoder.remaining)) {
		decoder.err = errTruncatedMessage
		return nil
	}
	entries := make([]entryStorage, entryCount)
	message.Entries = make([]*raftpb.Entry, entryCount)
	for offset := range entries {
		target := &entries[offset]
		target.entryType, target.term, target.dataLength = raftpb.EntryType(decoder.readNumber()), decoder.readNumber(), decoder.readNumber()
		target.index = storage.index + 1 + uint64(offset)
		target.entry.Type, target.entry.Term, target.entry.Index = &target.entryType, &target.term, &target.index
		message.Entries[offset] = &target.entry
	}
	for offset := range entries {
		entries[offset].entry.Data = decoder.readBytes(entries[offset].dataLength)
	}
	message.Context = decoder.readBytes(contextLength)
	return message
}
