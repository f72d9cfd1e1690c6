package replica

import (
	"encoding/binary"
	"fmt"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// prefixBytes is the size of a message's kind and floor.
const prefixBytes = 1 + 8

// encoder converts messages to the parts of a transport message, without copying entry data.
type encoder struct {
	header []byte
	parts  [][]byte
}

// encodeMessage returns parts that are valid until the next call.
func (encoder *encoder) encodeMessage(message *Message) [][]byte {
	flags, raftMessage := message.flags&^(flagIncarnations|flagRejoin), &message.Raft
	if raftMessage.IsRejected {
		flags |= flagReject
	}
	if raftMessage.IsForced {
		flags |= flagForced
	}
	incarnations := [2]uint64{uint64(message.senderIncarnation), uint64(message.receiverIncarnation)}
	if message.Kind == KindRaft {
		incarnations = [2]uint64{raftMessage.Incarnations.Candidate, raftMessage.Incarnations.Voter}
	}
	if incarnations != [2]uint64{} {
		flags |= flagIncarnations
	}
	if message.receiverRejoin.Timestamp != 0 {
		flags |= flagRejoin
	}
	header := append(encoder.header[:0], byte(message.Kind))
	header = binary.LittleEndian.AppendUint64(header, uint64(message.Floor))
	header = appendNumbers(header, uint64(flags), uint64(message.Shard), uint64(message.From.GetSequence()), uint64(message.From.GetNode()),
		uint64(message.To.GetSequence()), uint64(message.To.GetNode()))
	if flags&flagIncarnations != 0 {
		header = appendNumbers(header, incarnations[:]...)
	}
	if flags&flagRejoin != 0 {
		header = appendNumbers(header, uint64(message.receiverRejoin.Timestamp), uint64(message.receiverRejoin.Incarnation))
	}
	clear(encoder.parts)
	parts := append(encoder.parts[:0], nil)
	if message.Kind != KindRaft {
		header = appendNumbers(header, message.Term, message.Index, message.LogTerm, message.MatchIndex, message.Round,
			message.Generation, uint64(message.Timestamp))
		parts = append(parts, message.Payload)
	} else {
		header = appendNumbers(header, uint64(raftMessage.Type), raftMessage.Term, raftMessage.CommitIndex, raftMessage.Index,
			raftMessage.LogTerm, raftMessage.HintIndex, uint64(message.rank), uint64(len(raftMessage.Entries)))
		for _, entry := range raftMessage.Entries {
			header = appendNumbers(header, entry.Term, uint64(len(entry.Data)))
			parts = append(parts, entry.Data)
		}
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

// decoder parses messages into memory that it reuses.
type decoder struct {
	message     Message
	entries     []raft.Entry
	dataLengths []uint64

	payload []byte
	offset  int
	// err is the first failure in payload.
	err error
}

func (decoder *decoder) reportTruncation(length uint64) {
	if decoder.err == nil {
		decoder.err = fmt.Errorf("replica message of %d bytes lacks %d bytes at offset %d", len(decoder.payload), length, decoder.offset)
	}
}

func (decoder *decoder) readNumber() uint64 {
	if offset := decoder.offset; offset < len(decoder.payload) && decoder.payload[offset] < 0x80 {
		decoder.offset++
		return uint64(decoder.payload[offset])
	}
	number, length := binary.Uvarint(decoder.payload[decoder.offset:])
	if length <= 0 {
		decoder.reportTruncation(1)
		return 0
	}
	decoder.offset += length
	return number
}

func (decoder *decoder) readBytes(length uint64) []byte {
	remaining := decoder.payload[decoder.offset:]
	if length > uint64(len(remaining)) {
		decoder.reportTruncation(length)
		return nil
	}
	if length == 0 {
		return nil
	}
	decoder.offset += int(length)
	return remaining[:length:length]
}

func (decoder *decoder) readReplicaID() identity.ReplicaID {
	return identity.MakeReplicaID(uint32(decoder.readNumber()), identity.NodeID(decoder.readNumber()))
}

// ReadShardID returns the shard of an encoded message. For a malformed one, the result is arbitrary.
func ReadShardID(payload []byte) identity.ShardID {
	numbers := payload[min(prefixBytes, len(payload)):]
	_, flagBytes := binary.Uvarint(numbers)
	shardID, _ := binary.Uvarint(numbers[max(flagBytes, 0):])
	return identity.ShardID(shardID)
}

// DecodeMessage parses payload. The result is valid until the next call, and its byte slices alias payload.
func (host *Host) DecodeMessage(payload []byte) (*Message, error) {
	return host.decoder.decodeMessage(payload)
}

func (decoder *decoder) decodeMessage(payload []byte) (*Message, error) {
	decoder.payload, decoder.offset, decoder.err = payload, 0, nil
	message, prefix := &decoder.message, decoder.readBytes(prefixBytes)
	if prefix == nil {
		return message, decoder.err
	}
	*message = Message{Kind: MessageKind(prefix[0]), Floor: hlc.Timestamp(binary.LittleEndian.Uint64(prefix[1:]))}
	if message.Kind == 0 || message.Kind >= kindLimit {
		return message, fmt.Errorf("replica message has unknown kind %d", message.Kind)
	}
	message.flags, message.Shard = messageFlags(decoder.readNumber()), identity.ShardID(decoder.readNumber())
	message.From, message.To = decoder.readReplicaID(), decoder.readReplicaID()
	var incarnations [2]uint64
	if message.hasFlag(flagIncarnations) {
		incarnations = [2]uint64{decoder.readNumber(), decoder.readNumber()}
	}
	if message.hasFlag(flagRejoin) {
		message.receiverRejoin = rejoin.Rejoin{Timestamp: hlc.Timestamp(decoder.readNumber()), Incarnation: rejoin.Incarnation(decoder.readNumber())}
	}
	if message.Kind == KindRaft {
		message.Raft.Incarnations = raft.Incarnations{Candidate: incarnations[0], Voter: incarnations[1]}
		decoder.readRaftMessage()
		return message, decoder.err
	}
	message.senderIncarnation, message.receiverIncarnation = rejoin.Incarnation(incarnations[0]), rejoin.Incarnation(incarnations[1])
	message.Term, message.Index, message.LogTerm = decoder.readNumber(), decoder.readNumber(), decoder.readNumber()
	message.MatchIndex, message.Round, message.Generation = decoder.readNumber(), decoder.readNumber(), decoder.readNumber()
	message.Timestamp = hlc.Timestamp(decoder.readNumber())
	message.Payload = decoder.readBytes(uint64(len(payload) - decoder.offset))
	return message, decoder.err
}

func (decoder *decoder) readRaftMessage() {
	envelope, message := &decoder.message, &decoder.message.Raft
	message.From, message.To = envelope.From, envelope.To
	message.IsRejected, message.IsForced = envelope.hasFlag(flagReject), envelope.hasFlag(flagForced)
	if message.Type = raft.MessageType(decoder.readNumber()); !message.Type.IsValid() && decoder.err == nil {
		decoder.err = fmt.Errorf("replica message has unknown Raft type %d", message.Type)
	}
	message.Term, message.CommitIndex, message.Index = decoder.readNumber(), decoder.readNumber(), decoder.readNumber()
	message.LogTerm, message.HintIndex, envelope.rank = decoder.readNumber(), decoder.readNumber(), int(uint8(decoder.readNumber()))
	clear(decoder.entries)
	entries, lengths := decoder.entries[:0], decoder.dataLengths[:0]
	for count := decoder.readNumber(); uint64(len(entries)) < count && decoder.err == nil; {
		entries = append(entries, raft.Entry{Term: decoder.readNumber(), Index: message.Index + 1 + uint64(len(entries))})
		lengths = append(lengths, decoder.readNumber())
	}
	for position, length := range lengths {
		entries[position].Data = decoder.readBytes(length)
	}
	message.Entries, decoder.entries, decoder.dataLengths = entries, entries, lengths
}
