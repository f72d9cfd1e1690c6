package transport

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/wilvane/tidemark/internal/hlc"
)

// chunk holds copied bytes. A queue has only as many as its unsent bytes need, so a burst leaves no memory behind.
type chunk [16 << 10]byte

var unusedChunks = sync.Pool{New: func() any { return new(chunk) }}

// sendBudget bounds the memory of the queues to all peers.
type sendBudget struct{ limitBytes, usedBytes int }

// segment is the unsent part of a chunk or, if chunk is nil, of a shared part.
type segment struct {
	data  []byte
	chunk *chunk
}

// getChargedBytes counts a shared part only up to MaxCopiedBytes. Several queues may hold it, and with its
// whole size one message to a paused peer would fill the budget.
func (queued *segment) getChargedBytes() int {
	if queued.chunk == nil {
		return MaxCopiedBytes
	}
	return len(queued.chunk)
}

// sendQueue holds the unsent part of one channel's stream in segments[firstIndex:].
type sendQueue struct {
	budget                *sendBudget
	segments              []segment
	firstIndex, byteCount int
}

func (queue *sendQueue) getBytes() int { return queue.byteCount }

func (queue *sendQueue) addSegment(added segment) {
	queue.segments = append(queue.segments, added)
	queue.budget.usedBytes += added.getChargedBytes()
}

func (queue *sendQueue) removeFirstSegment() {
	first := &queue.segments[queue.firstIndex]
	if queue.budget.usedBytes -= first.getChargedBytes(); first.chunk != nil {
		unusedChunks.Put(first.chunk)
	}
	*first = segment{}
	if queue.firstIndex++; 2*queue.firstIndex >= len(queue.segments) {
		queue.segments, queue.firstIndex = slices.Delete(queue.segments, 0, queue.firstIndex), 0
	}
}

// copyBytes appends data to the last chunk, and to new ones.
func (queue *sendQueue) copyBytes(data []byte) {
	for len(data) > 0 {
		if count := len(queue.segments); count > 0 {
			if last := &queue.segments[count-1]; last.chunk != nil && len(last.data) < cap(last.data) {
				copiedBytes := copy(last.data[len(last.data):cap(last.data)], data)
				last.data, data = last.data[:len(last.data)+copiedBytes], data[copiedBytes:]
				continue
			}
		}
		added := unusedChunks.Get().(*chunk)
		queue.addSegment(segment{added[:0], added})
	}
}

func (queue *sendQueue) pushParts(parts [][]byte, payloadBytes int) {
	queue.byteCount += messageHeaderBytes + payloadBytes
	if message := queue.extendLastChunk(messageHeaderBytes + payloadBytes); message != nil {
		payload := message[messageHeaderBytes:messageHeaderBytes]
		for _, part := range parts {
			payload = append(payload, part...)
		}
		encodeMessageHeader(message, payloadBytes, crc32.Checksum(payload, checksumTable))
		return
	}
	var checksum uint32
	for _, part := range parts {
		checksum = crc32.Update(checksum, checksumTable, part)
	}
	var header [messageHeaderBytes]byte
	encodeMessageHeader(header[:], payloadBytes, checksum)
	queue.copyBytes(header[:])
	for _, part := range parts {
		if len(part) > MaxCopiedBytes {
			queue.addSegment(segment{data: part})
		} else {
			queue.copyBytes(part)
		}
	}
}

// extendLastChunk returns the space for byteCount further bytes, or nil unless the queue ends with a chunk that has it.
func (queue *sendQueue) extendLastChunk(byteCount int) []byte {
	if len(queue.segments) == 0 {
		return nil
	}
	last := &queue.segments[len(queue.segments)-1]
	offset := len(last.data)
	if last.chunk == nil || offset+byteCount > cap(last.data) {
		return nil
	}
	last.data = last.data[:offset+byteCount]
	return last.data[offset:]
}

func encodeMessageHeader(header []byte, payloadBytes int, checksum uint32) {
	binary.LittleEndian.PutUint32(header, uint32(payloadBytes))
	binary.LittleEndian.PutUint32(header[4:], checksum)
}

// moveBytes moves the first byteCount bytes of the queue to the end of buffer.
func (queue *sendQueue) moveBytes(buffer []byte, byteCount int) []byte {
	for queue.byteCount -= byteCount; byteCount > 0; {
		first := &queue.segments[queue.firstIndex]
		movedBytes := min(byteCount, len(first.data))
		buffer, byteCount = append(buffer, first.data[:movedBytes]...), byteCount-movedBytes
		if first.data = first.data[movedBytes:]; len(first.data) == 0 {
			queue.removeFirstSegment()
		}
	}
	return buffer
}

// sendQueues holds the queue of each channel. Its owner calls discardMessages before dropping it.
type sendQueues [ChannelCount]sendQueue

func newSendQueues(budget *sendBudget) *sendQueues {
	queues := &sendQueues{}
	for channel := range queues {
		queues[channel].budget = budget
	}
	return queues
}

// pushMessage returns false if the message is too large or the queue is full. A queue may hold as much as is
// free in the budget, so the longest is full first. It may always hold one frame, so stalled peers cut off no other.
func (queues *sendQueues) pushMessage(channel Channel, parts [][]byte) bool {
	queue, payloadBytes := &queues[channel], 0
	for _, part := range parts {
		payloadBytes += len(part)
	}
	freeBytes := queue.budget.limitBytes - queue.budget.usedBytes
	if payloadBytes > MaxMessageBytes || queue.byteCount >= min(maxQueueBytes[channel], max(freeBytes, maxFrameBytes[channel])) {
		return false
	}
	queue.pushParts(parts, payloadBytes)
	return true
}

func (queues *sendQueues) getBytes() int {
	totalBytes := 0
	for channel := range queues {
		totalBytes += queues[channel].byteCount
	}
	return totalBytes
}

// appendFrames moves one frame from each non-empty queue to buffer, in order of priority.
func (queues *sendQueues) appendFrames(buffer []byte, timestamp hlc.Timestamp) []byte {
	for channel := range queues {
		if bodyBytes := min(queues[channel].byteCount, maxFrameBytes[channel]); bodyBytes > 0 {
			buffer = queues[channel].moveBytes(appendFrameHeader(buffer, byte(channel), bodyBytes, timestamp), bodyBytes)
		}
	}
	return buffer
}

// discardMessages returns the memory of queues, which may be nil, to the budget.
func (queues *sendQueues) discardMessages() {
	if queues == nil {
		return
	}
	for channel := range queues {
		for queues[channel].byteCount = 0; len(queues[channel].segments) > 0; {
			queues[channel].removeFirstSegment()
		}
	}
}
