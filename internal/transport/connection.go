package transport

import (
	"crypto/tls"
	"errors"

	"github.com/wilvane/tidemark/internal/env/osenv"
)

const (
	receiveBufferBytes = 256 << 10
	// maxCallsPerCycle bounds the reads, and the writes, of one connection in one cycle.
	maxCallsPerCycle = 8
)

// connection is an established connection. It belongs to the loop.
//
// A retiring connection takes no new messages. It sends those that it has and then a goodbye
// frame, and closes when the peer has done the same, so that no message is lost.
type connection struct {
	*handshake
	network *TCP
	owner   *peer
	watch   *osenv.Watch
	tls     *tls.Conn // Nil without TLS.
	queues  *sendQueues
	decoder frameDecoder

	isFlushScheduled, hasLazyMessage, isRetiring, hasSentGoodbye, isClosed bool
	// idleSweepCount is the number of sweeps since the last byte was sent or received.
	idleSweepCount int
}

func (link *connection) handleReady(isReadable, isWritable bool) {
	if isWritable {
		link.network.scheduleFlush(link)
	}
	for callCount := 0; isReadable && callCount < maxCallsPerCycle && !link.isClosed; callCount++ {
		input, err := link.socket.receiveBytes(link.network.receiveBuffer)
		if err != nil {
			link.close(err)
			return
		}
		link.network.stats.ReadCallCount++
		link.network.stats.ReceivedBytes += uint64(len(input))
		link.idleSweepCount = 0
		link.processInput(input)
		isReadable = len(input) == receiveBufferBytes
	}
}

// processInput delivers the messages that input completes.
func (link *connection) processInput(input []byte) {
	if err := link.decodeInput(input); err != nil {
		link.close(err)
	} else if link.decoder.hasGoodbye {
		link.retire()
	}
}

func (link *connection) decodeInput(input []byte) error {
	if link.tls == nil {
		return link.decoder.decodeBytes(input)
	}
	link.socket.input = input
	for buffer := link.network.plaintextBuffer; ; {
		count, readErr := link.tls.Read(buffer)
		if err := link.decoder.decodeBytes(buffer[:count]); err != nil {
			return err
		}
		if errors.Is(readErr, errNoInput) {
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}

func (link *connection) deliverMessage(channel Channel, payload []byte) {
	network, from := link.network, link.owner.node
	network.stats.ReceivedMessageCount++
	isBlocked := network.options.IsBlocked != nil && network.options.IsBlocked(from, network.options.NodeID)
	if handler := network.handlers[channel]; handler != nil && !isBlocked && !link.isClosed {
		handler(from, payload)
	}
}

// flushQueues writes until the queues are empty, the socket is full or the cycle's share is used.
func (link *connection) flushQueues() error {
	for range maxCallsPerCycle {
		if len(link.socket.output) == 0 {
			if err := link.encodeFrames(); err != nil {
				return err
			}
		}
		if len(link.socket.output) == 0 {
			break
		}
		count, err := link.socket.sendOutput()
		if err != nil {
			return err
		}
		link.network.stats.WriteCallCount++
		link.network.stats.SentBytes += uint64(count)
		link.idleSweepCount = 0
		if len(link.socket.output) > 0 {
			break
		}
	}
	hasBacklog := len(link.socket.output) > 0 || link.queues.getBytes() > 0 || link.isRetiring && !link.hasSentGoodbye
	if !hasBacklog && link.hasSentGoodbye && link.decoder.hasGoodbye {
		link.close(nil)
		return nil
	}
	return link.watch.SetWriteInterest(hasBacklog)
}

// encodeFrames fills the socket's empty output with the next frames, if there are any.
func (link *connection) encodeFrames() error {
	buffer := &link.socket.output
	if link.tls != nil {
		buffer = &link.network.frameBuffer
	}
	frames := link.queues.appendFrames((*buffer)[:0], link.network.sendTimestamp)
	if link.isRetiring && !link.hasSentGoodbye && link.queues.getBytes() == 0 {
		link.hasSentGoodbye = true
		frames = appendFrameHeader(frames, frameGoodbye, 0, link.network.sendTimestamp)
	}
	*buffer = frames
	if link.tls == nil || len(frames) == 0 {
		return nil
	}
	_, err := link.tls.Write(frames)
	return err
}

func (link *connection) retire() {
	if link.owner.active == link {
		link.owner.active = nil
	}
	link.isRetiring = true
	link.network.scheduleFlush(link)
}

// close releases the connection. If it was the peer's active one, cause is reported.
func (link *connection) close(cause error) {
	if link.isClosed {
		return
	}
	link.isClosed = true
	link.watch.Close()
	link.socket.closeDescriptor()
	delete(link.network.connections, link)
	if link.owner.active == link {
		link.owner.active = nil
		link.network.reportDisconnect(link.owner, cause)
	}
}
