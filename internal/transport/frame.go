package transport

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
)

// Each channel is a byte stream of messages, and a frame carries the next part of one stream.
// docs/internals/formats/peer-protocol.md specifies both.
const (
	frameHeaderBytes    = 17 // Kind, body length, timestamp, and the checksum of those.
	frameChecksumOffset = frameHeaderBytes - crc32.Size
	messageHeaderBytes  = 8 // Payload length, checksum.

	// frameGoodbye is the kind of a sender's last frame. The other kinds are the channels.
	frameGoodbye = 0xff

	// maxGroupMessageCount keeps what a Prefetcher loads within the processor's first cache.
	maxGroupMessageCount = 16
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// maxFrameBytes is each channel's share of one socket write.
	maxFrameBytes = [ChannelCount]int{
		ChannelLiveness: 4 << 10, ChannelReplica: 256 << 10, ChannelRPC: 128 << 10, ChannelSnapshot: 128 << 10,
	}
	// maxQueueBytes is the queue length at which a channel refuses further messages.
	maxQueueBytes = [ChannelCount]int{
		ChannelLiveness: 4 << 10, ChannelReplica: 32 << 20, ChannelRPC: 32 << 20, ChannelSnapshot: 16 << 20,
	}
)

func appendFrameHeader(buffer []byte, kind byte, bodyBytes int, timestamp hlc.Timestamp) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, kind), uint32(bodyBytes))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(timestamp))
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[len(buffer)-frameChecksumOffset:], checksumTable))
}

// frameDecoder turns a connection's bytes, in pieces of any size, into messages.
type frameDecoder struct {
	onTimestamp func(hlc.Timestamp)
	onMessage   func(channel Channel, payload []byte)
	prefetchers *[ChannelCount]Prefetcher
	group       [maxGroupMessageCount][]byte

	header         []byte
	channel        Channel
	remainingBytes int // Of the current frame's body.
	messages       [ChannelCount]partialMessage
	hasGoodbye     bool
}

type partialMessage struct {
	header, payload []byte
}

// fillBuffer moves bytes from input to buffer until that has size bytes, and reports whether it does.
func fillBuffer(buffer, input *[]byte, size int) bool {
	count := min(size-len(*buffer), len(*input))
	*buffer = append(*buffer, (*input)[:count]...)
	*input = (*input)[count:]
	return len(*buffer) == size
}

// decodeBytes does not retain input. After an error the connection is unusable.
func (decoder *frameDecoder) decodeBytes(input []byte) error {
	for len(input) > 0 {
		if decoder.remainingBytes > 0 {
			count := min(decoder.remainingBytes, len(input))
			if err := decoder.decodeBody(input[:count]); err != nil {
				return err
			}
			input, decoder.remainingBytes = input[count:], decoder.remainingBytes-count
		} else if fillBuffer(&decoder.header, &input, frameHeaderBytes) {
			if err := decoder.decodeHeader(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (decoder *frameDecoder) decodeHeader() error {
	header := decoder.header
	decoder.header = header[:0]
	kind, bodyBytes := header[0], int(binary.LittleEndian.Uint32(header[1:]))
	expected, actual := binary.LittleEndian.Uint32(header[frameChecksumOffset:]), crc32.Checksum(header[:frameChecksumOffset], checksumTable)
	switch {
	case actual != expected:
		return fmt.Errorf("checksum mismatch in a frame header: expected %#08x, actual %#08x", expected, actual)
	case decoder.hasGoodbye:
		return fmt.Errorf("frame of kind %d follows the goodbye frame", kind)
	case kind == frameGoodbye && bodyBytes == 0:
		decoder.hasGoodbye = true
	case Channel(kind) < ChannelCount:
		decoder.channel, decoder.remainingBytes = Channel(kind), bodyBytes
	default:
		return fmt.Errorf("invalid frame of kind %d with %d bytes", kind, bodyBytes)
	}
	decoder.onTimestamp(hlc.Timestamp(binary.LittleEndian.Uint64(header[5:])))
	return nil
}

func (decoder *frameDecoder) decodeBody(input []byte) error {
	message := &decoder.messages[decoder.channel]
	for len(input) > 0 {
		if len(message.header) == 0 && decoder.prefetchers[decoder.channel] != nil {
			if groupBytes := measureGroup(input); groupBytes > 0 {
				if err := decoder.deliverGroup(slices.Clone(input[:groupBytes])); err != nil {
					return err
				}
				input = input[groupBytes:]
				continue
			}
		}
		if !fillBuffer(&message.header, &input, messageHeaderBytes) {
			break
		}
		payloadBytes := int(binary.LittleEndian.Uint32(message.header))
		if payloadBytes > MaxMessageBytes {
			return fmt.Errorf("message of %d bytes on channel %d exceeds the limit of %d", payloadBytes, decoder.channel, MaxMessageBytes)
		}
		message.payload = slices.Grow(message.payload, payloadBytes-len(message.payload))
		if !fillBuffer(&message.payload, &input, payloadBytes) {
			break
		}
		payload := message.payload
		if err := decoder.checkMessage(message.header, payload); err != nil {
			return err
		}
		message.header, message.payload = message.header[:0], nil
		decoder.onMessage(decoder.channel, payload)
	}
	return nil
}

func (decoder *frameDecoder) checkMessage(header, payload []byte) error {
	if expected, actual := binary.LittleEndian.Uint32(header[4:]), crc32.Checksum(payload, checksumTable); actual != expected {
		return fmt.Errorf("checksum mismatch on channel %d: expected %#08x, actual %#08x", decoder.channel, expected, actual)
	}
	return nil
}

// measureGroup returns the size of the whole messages at the start of input that fit in one group.
func measureGroup(input []byte) (groupBytes int) {
	input = input[:min(len(input), MaxGroupBytes)]
	for count := 0; count < maxGroupMessageCount && groupBytes+messageHeaderBytes <= len(input); count++ {
		end := groupBytes + messageHeaderBytes + int(binary.LittleEndian.Uint32(input[groupBytes:]))
		if end > len(input) {
			break
		}
		groupBytes = end
	}
	return groupBytes
}

// deliverGroup delivers the messages that measureGroup has found. They alias encoded.
func (decoder *frameDecoder) deliverGroup(encoded []byte) error {
	payloads := decoder.group[:0]
	for len(encoded) > 0 {
		end := messageHeaderBytes + int(binary.LittleEndian.Uint32(encoded))
		payload := encoded[messageHeaderBytes:end:end]
		if err := decoder.checkMessage(encoded, payload); err != nil {
			return err
		}
		payloads, encoded = append(payloads, payload), encoded[end:]
	}
	decoder.prefetchers[decoder.channel](payloads)
	for _, payload := range payloads {
		decoder.onMessage(decoder.channel, payload)
	}
	clear(payloads)
	return nil
}
