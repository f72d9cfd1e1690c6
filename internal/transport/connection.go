package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env/osenv"
)

const (
	receiveBufferBytes = 256 << 10
	// maxCallsPerCycle bounds the reads, and the writes, of one connection in one cycle.
	maxCallsPerCycle = 8
	// A connection is broken once minUnacknowledgedCount retransmissions or window probes have had no
	// acknowledgement, and nothing else has had one for unacknowledgedTimeout.
	unacknowledgedTimeout, minUnacknowledgedCount = 2500 * time.Millisecond, 3
	acknowledgementCheckInterval                  = 500 * time.Millisecond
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
	// isSocketFull is set while the socket has output, and hasReceived from a read until checkAcknowledgements.
	isSocketFull, hasReceived bool
	// idleSweepCount is the number of sweeps since the last byte was sent or received.
	idleSweepCount int
}

func (link *connection) handleReady(isReadable, isWritable bool) {
	if isWritable {
		link.network.scheduleFlush(link)
	}
	for callCount := 0; isReadable && callCount < maxCallsPerCycle && !link.isClosed; callCount++ {
		input, err := link.socket.ReceiveBytes(link.network.receiveBuffer)
		if err != nil {
			link.close(err)
			return
		}
		link.network.stats.ReadCallCount++
		link.network.stats.ReceivedBytes += uint64(len(input))
		link.idleSweepCount, link.hasReceived = 0, true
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
	link.socket.SetInput(input)
	for buffer := link.network.plaintextBuffer; ; {
		count, readErr := link.tls.Read(buffer)
		if err := link.decoder.decodeBytes(buffer[:count]); err != nil {
			return err
		}
		if errors.Is(readErr, osenv.ErrNoInput) {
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
		if !link.isSocketFull {
			if hasFrames, err := link.encodeFrames(); err != nil {
				return err
			} else if !hasFrames {
				break
			}
		}
		count, isFull, err := link.socket.SendOutput()
		if err != nil {
			return err
		}
		link.network.stats.WriteCallCount++
		link.network.stats.SentBytes += uint64(count)
		if link.idleSweepCount, link.isSocketFull = 0, isFull; isFull {
			break
		}
	}
	hasBacklog := link.isSocketFull || link.queues.getBytes() > 0 || link.isRetiring && !link.hasSentGoodbye
	if !hasBacklog && link.hasSentGoodbye && link.decoder.hasGoodbye {
		link.close(nil)
		return nil
	}
	return link.watch.SetWriteInterest(hasBacklog)
}

// encodeFrames fills the socket's empty output with the next frames, if there are any.
func (link *connection) encodeFrames() (hasFrames bool, err error) {
	frames := link.queues.appendFrames(link.network.frameBuffer[:0], link.network.sendTimestamp)
	if link.isRetiring && !link.hasSentGoodbye && link.queues.getBytes() == 0 {
		link.hasSentGoodbye = true
		frames = appendFrameHeader(frames, frameGoodbye, 0, link.network.sendTimestamp)
	}
	if link.network.frameBuffer = frames; len(frames) > 0 {
		_, err = link.stream.Write(frames)
	}
	return len(frames) > 0, err
}

// checkAcknowledgements closes a connection whose packets the peer's kernel does not acknowledge. A new one
// recovers from a partition sooner than TCP's exponential backoff does. TCP_USER_TIMEOUT would also close
// the connection to a process that merely does not read.
func (link *connection) checkAcknowledgements() {
	if link.hasReceived {
		link.hasReceived = false
		return
	}
	info, err := unix.GetsockoptTCPInfo(link.socket.GetDescriptor(), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		link.close(err)
		return
	}
	silence := time.Duration(info.Last_ack_recv) * time.Millisecond
	if silence >= unacknowledgedTimeout && max(info.Retransmits, info.Probes) >= minUnacknowledgedCount {
		link.close(fmt.Errorf("peer has acknowledged no packet for %s", silence))
	}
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
	link.queues.discardMessages()
	link.watch.Close()
	link.socket.CloseDescriptor()
	delete(link.network.connections, link)
	if link.owner.active == link {
		link.owner.active = nil
		link.network.reportDisconnect(link.owner, cause)
	}
}
