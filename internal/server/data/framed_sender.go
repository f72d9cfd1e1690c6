package data

import "github.com/wilvane/tidemark/internal/bufferpool"

const (
	// maxFlushBytes is one connection's share of a flush. The loop sends the rest in later cycles.
	maxFlushBytes = 1 << 20
	// maxEncryptedBytes is the plaintext of one system call with TLS.
	maxEncryptedBytes = 128 << 10
)

// framedSender sends a framedConnection's responses, on whichever goroutine flushes them.
type framedSender struct {
	// The stream's mutex guards these. isBlocked leaves the sending to the loop, once the socket is writable.
	isUnflushed, isSending, isBlocked, closesWhenAnswered bool

	// The goroutine that has set isSending owns the rest. parts[partIndex:] are the unsent bytes of batches[batchIndex:].
	batches               []*responseBatch
	parts                 [][]byte
	batchIndex, partIndex int
	// These are the first arrays of batches and parts, which then cost no cache miss.
	inlineBatches [1]*responseBatch
	inlineParts   [3][]byte
}

func (connection *framedConnection) requestSend(isFlushCertain bool) {
	sender := &connection.sender
	if sender.isSending || sender.isBlocked {
		return
	}
	if !sender.isUnflushed {
		sender.isUnflushed = true
		connection.server.unflushed.addConnection(connection)
	}
	if !isFlushCertain {
		connection.server.Loop.RequestFlush()
	}
}

// flushResponses sends what is queued, unless another goroutine does. It never blocks, and is safe for concurrent use.
func (connection *framedConnection) flushResponses() {
	if connection.sendResponses(false) {
		connection.server.Loop.Post(connection.resumeSending)
	}
}

// resumeSending runs on the loop.
func (connection *framedConnection) resumeSending() {
	isBlocked := connection.sendResponses(true)
	if connection.isClosed.Load() {
		return
	}
	// After maxFlushBytes, the socket may still be writable.
	if connection.watch.SetWriteInterest(isBlocked) != nil || isBlocked && connection.watch.RepeatEvents() != nil {
		connection.close()
	}
}

func (connection *framedConnection) closeAfterResponses() {
	connection.mutex.Lock()
	connection.sender.closesWhenAnswered = true
	connection.mutex.Unlock()
	connection.flushResponses()
}

// sendResponses reports whether it has left responses for resumeSending.
func (connection *framedConnection) sendResponses(isResumed bool) (isBlocked bool) {
	sender := &connection.sender
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if sender.isUnflushed = false; sender.isSending || sender.isBlocked && !isResumed && !connection.isClosed.Load() {
		return false
	}
	sender.isSending = true
	for remainingBytes := maxFlushBytes; !isBlocked && !connection.isClosed.Load(); {
		if sender.batchIndex == len(sender.batches) {
			if len(connection.batches) == 0 {
				break
			}
			sender.batches, connection.batches, sender.batchIndex = connection.batches, sender.batches[:0], 0
		}
		connection.mutex.Unlock()
		isBlocked = connection.sendBatches(&remainingBytes)
		connection.mutex.Lock()
	}
	for connection.isClosed.Load() && sender.batchIndex < len(sender.batches) {
		connection.finishBatch()
	}
	sender.isSending, sender.isBlocked = false, isBlocked
	if !isBlocked && sender.closesWhenAnswered && connection.unansweredCount.Load() == 0 {
		connection.cancel()
	}
	return isBlocked
}

// sendBatches reports whether the socket is full, has failed or has used remainingBytes.
func (connection *framedConnection) sendBatches(remainingBytes *int) (isBlocked bool) {
	sender := &connection.sender
	for sender.batchIndex < len(sender.batches) {
		if *remainingBytes <= 0 {
			return true
		}
		if len(sender.parts) == 0 {
			sender.parts = sender.batches[sender.batchIndex].appendMessage(sender.parts)
		}
		sentBytes, isFull, err := connection.sendParts()
		*remainingBytes -= sentBytes
		if connection.account.RecordProgress(sentBytes); err != nil {
			connection.cancel()
		}
		if isFull || err != nil {
			return true
		}
		if sender.partIndex == len(sender.parts) {
			connection.finishBatch()
		}
	}
	return false
}

// sendParts makes one system call.
func (connection *framedConnection) sendParts() (sentBytes int, isFull bool, err error) {
	sender := &connection.sender
	if connection.tls == nil {
		sentBytes, isFull, err = connection.socket.SendParts(sender.parts[sender.partIndex:])
		sender.skipBytes(sentBytes)
		return sentBytes, isFull, err
	}
	if sentBytes, isFull, err = connection.socket.SendOutput(); sentBytes > 0 || isFull || err != nil {
		return sentBytes, isFull, err
	}
	// Each part would otherwise be a record of its own.
	plaintext, length := bufferpool.Shared.Get(maxEncryptedBytes), 0
	defer bufferpool.Shared.Put(plaintext)
	for _, part := range sender.parts[sender.partIndex:] {
		length += copy((*plaintext)[length:], part)
	}
	sender.skipBytes(length)
	if _, err := connection.tls.Write((*plaintext)[:length]); err != nil {
		return 0, false, err
	}
	return connection.socket.SendOutput()
}

func (sender *framedSender) skipBytes(byteCount int) {
	for ; sender.partIndex < len(sender.parts); sender.partIndex++ {
		part := &sender.parts[sender.partIndex]
		if len(*part) > byteCount {
			*part = (*part)[byteCount:]
			return
		}
		byteCount -= len(*part)
	}
}

func (connection *framedConnection) finishBatch() {
	sender := &connection.sender
	batch := sender.batches[sender.batchIndex]
	clear(sender.parts)
	sender.batches[sender.batchIndex], sender.parts, sender.partIndex = nil, sender.parts[:0], 0
	sender.batchIndex++
	connection.releaseBytes(batch.byteCount)
	batch.recycle()
}
