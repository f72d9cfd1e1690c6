package data

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/server/guard"
)

const (
	// One connection's share of a cycle ends after maxReadsPerCycle system calls or maxRequestsPerCycle requests. That is
	// more than a cycle starts, so a backlog moves from the socket to the scheduler, which can measure its delay.
	maxReadsPerCycle, maxRequestsPerCycle = 16, 4 * cycleWeight
	// A request above MinUnmeteredBytes may take largeReceiveTimeout more than its size allows for.
	largeReceiveTimeout = 10 * time.Second
	// maxUnslottedBytes is the largest message that can be read without a slot.
	maxUnslottedBytes = 2 << 20
)

// framedConnection is a clientStream whose socket the loop reads. All but sender belongs to the loop.
type framedConnection struct {
	clientStream
	owner  *FramedServer
	socket *osenv.Socket
	tls    *tls.Conn // Nil without TLS.
	watch  *osenv.Watch
	// cancel ends lifetime, and so closes the connection from any goroutine.
	lifetime context.Context
	cancel   context.CancelFunc
	sender   framedSender

	// Received bytes pass through input, then header and message, and then requests.
	input, header, message, requests []byte
	inlineHeader                     [framed.HeaderBytes]byte
	// large is set while message is above MinUnmeteredBytes.
	large *largeMessage
	// isDelegated is set while a goroutine waits or decodes for the connection, which reads nothing meanwhile.
	isDelegated              bool
	hasMessage, isInputEnded bool
}

// largeMessage is a message that is charged to the inbound budget while it arrives.
type largeMessage struct {
	release func()
	hasSlot bool
	timer   env.Timer
	// Counting checks instead of time ignores a pause of this process.
	remainingTime, stallTime time.Duration
	checkedBytes             int
}

func (connection *framedConnection) open() {
	server := connection.server
	server.Budgets.Responses.AddConnection(&connection.account, connection.cancel)
	var err error
	if connection.watch, err = server.Loop.WatchClient(connection.socket.GetDescriptor(), connection.handleReady); err != nil {
		connection.close()
		return
	}
	// TLS may have read beyond the handshake.
	connection.resumeReceiving()
}

func (connection *framedConnection) close() {
	if connection.isClosed.Load() {
		return
	}
	connection.discardResponses()
	connection.cancel()
	if connection.watch != nil {
		connection.watch.Close()
	}
	connection.socket.CloseDescriptor()
	connection.flushResponses()
	connection.server.Budgets.Responses.RemoveConnection(&connection.account)
	connection.finishLargeMessage()()
}

// isCancelled is always false, because the loop closes the connection as soon as it fails.
func (*framedConnection) isCancelled() bool { return false }

func (connection *framedConnection) handleReady(isReadable, isWritable bool) {
	if isWritable {
		connection.resumeSending()
	}
	if isReadable && !connection.watch.HasReadInterest() {
		connection.close() // Only a failed socket is reported without interest.
	} else if isReadable {
		stages := &connection.server.stages
		stages.readableConnections = append(stages.readableConnections, connection)
	}
}

// resumeReceiving starts the connection's share of requests. It reads only after all earlier input has been admitted.
func (connection *framedConnection) resumeReceiving() {
	remainingCount, isReadable := maxRequestsPerCycle, true
	if connection.input = connection.processInput(connection.input, &remainingCount); len(connection.input) == 0 {
		connection.input = nil
	}
	mayRead := func() bool {
		return remainingCount > 0 && connection.canAdmit() && !connection.hasInput() && !connection.isInputEnded
	}
	for readCount := 0; isReadable && readCount < maxReadsPerCycle && mayRead(); readCount++ {
		input, err := connection.socket.ReceiveBytes(connection.owner.receiveBuffer)
		if isReadable = len(input) == len(connection.owner.receiveBuffer); err == nil {
			input, err = connection.decryptInput(input)
		}
		if rest := connection.processInput(input, &remainingCount); len(rest) > 0 {
			connection.input = bytes.Clone(rest)
		}
		connection.handleReceiveError(err)
	}
	if connection.isClosed.Load() {
		return
	}
	canAdmit := connection.canAdmit()
	switch {
	case connection.watch.SetReadInterest(canAdmit && !connection.hasInput() && !connection.isInputEnded) != nil:
		connection.close()
	case canAdmit && connection.hasInput():
		connection.server.Loop.Post(connection.resumeReceiving)
	case canAdmit && connection.isInputEnded:
		connection.closeAfterResponses()
	case canAdmit && isReadable && connection.watch.RepeatEvents() != nil:
		connection.close()
	}
}

func (connection *framedConnection) handleReceiveError(err error) {
	if errors.Is(err, io.EOF) {
		connection.isInputEnded = true
	} else if err != nil {
		connection.close()
	}
}

func (connection *framedConnection) hasInput() bool {
	return len(connection.input) > 0 || len(connection.requests) > 0
}

// canAdmit is false only for a closed connection, or if a call of resumeReceiving follows.
func (connection *framedConnection) canAdmit() bool {
	return !connection.isDelegated && !connection.isClosed.Load() && connection.hasCredit()
}

// decryptInput returns the plaintext of the records that input completes.
func (connection *framedConnection) decryptInput(input []byte) ([]byte, error) {
	if connection.tls == nil {
		return input, nil
	}
	connection.socket.SetInput(input)
	plaintext := connection.owner.plaintextBuffer[:0]
	for {
		plaintext = slices.Grow(plaintext, framed.TLSRecordBytes)
		count, err := connection.tls.Read(plaintext[len(plaintext):cap(plaintext)])
		plaintext = plaintext[:len(plaintext)+count]
		if connection.owner.plaintextBuffer = plaintext; errors.Is(err, osenv.ErrNoInput) {
			return plaintext, nil
		} else if err != nil {
			return plaintext, err
		}
	}
}

// processInput starts up to remainingCount requests, and returns the input that it has not copied.
func (connection *framedConnection) processInput(input []byte, remainingCount *int) []byte {
	var err error
	for err == nil && *remainingCount > 0 && (len(input) > 0 || len(connection.requests) > 0) && connection.canAdmit() {
		switch {
		case len(connection.requests) > 0:
			*remainingCount--
			err = connection.startRequest()
		case connection.message == nil:
			count := min(framed.HeaderBytes-len(connection.header), len(input))
			if connection.header, input = append(connection.header, input[:count]...), input[count:]; len(connection.header) == framed.HeaderBytes {
				err = connection.beginMessage()
			}
		default:
			count := min(cap(connection.message)-len(connection.message), len(input))
			connection.message, input = append(connection.message, input[:count]...), input[count:]
			if len(connection.message) == cap(connection.message) {
				connection.finishMessage()
			}
		}
	}
	if err != nil {
		connection.close()
	}
	return input
}

func (connection *framedConnection) beginMessage() error {
	length, err := framed.DecodeLength(connection.header)
	isFirst, inbound := !connection.hasMessage, connection.server.Budgets.Inbound
	connection.header, connection.hasMessage = connection.header[:0], true
	switch {
	case err != nil:
	case length == 0 && isFirst:
		connection.queueMessage(framed.EncodeIdentity(connection.server.GetIdentity()))
	case length == 0:
	case length <= guard.MinUnmeteredBytes:
		connection.message = make([]byte, 0, length)
	case length <= maxUnslottedBytes && inbound.SharedBuffer.TryAcquire(int64(length)):
		connection.beginLargeMessage(length, &largeMessage{release: func() { inbound.SharedBuffer.Release(int64(length)) }})
	default:
		connection.delegateWork(func() func() {
			if inbound.Slots.Acquire(connection.lifetime, connection.caller.Name, 1) != nil {
				return connection.close
			}
			return func() {
				connection.beginLargeMessage(length, &largeMessage{release: func() { inbound.Slots.Release(1) }, hasSlot: true})
			}
		})
	}
	return err
}

func (connection *framedConnection) finishMessage() {
	if connection.requests, connection.message = connection.message, nil; connection.large != nil {
		connection.delegateRequests()
	}
}

// startRequest serves the first of requests, unless decoding it could delay the loop.
func (connection *framedConnection) startRequest() error {
	message, rest, err := cutRequest(connection.requests)
	if len(message) > guard.MaxUncountedBytes && isLargeRequest(message) {
		connection.delegateRequests()
		return nil
	}
	if connection.requests = rest; len(rest) == 0 {
		connection.requests = nil
		connection.releaseInput()
	}
	if message == nil {
		return err
	}
	call, err := connection.admitMessage(message, connection.server.Loop.GetMonotonicTime(), 0)
	if call != nil {
		call.start()
	}
	return err
}

func (connection *framedConnection) delegateRequests() {
	requests, release := connection.requests, connection.finishLargeMessage()
	connection.delegateWork(func() func() {
		rest, err := connection.postRequests(requests)
		if release(); err != nil { // A client that does not read may hold no slot.
			return connection.close
		}
		return func() { connection.requests = rest }
	})
}

// delegateWork runs work, which may block, on a goroutine, and then its result on the loop.
func (connection *framedConnection) delegateWork(work func() (finish func())) {
	connection.isDelegated = true
	go func() {
		finish := work()
		connection.server.Loop.Post(func() {
			connection.isDelegated = false
			finish()
			connection.resumeReceiving()
		})
	}()
}

func (connection *framedConnection) beginLargeMessage(length int, large *largeMessage) {
	if connection.isClosed.Load() {
		large.release()
		return
	}
	large.remainingTime = largeReceiveTimeout + routing.GetTransferTime(length)
	connection.message, connection.large = make([]byte, 0, length), large
	connection.scheduleProgressCheck()
}

// scheduleProgressCheck closes a connection whose large message is late, or brings under MinSlotBytes
// per SlotInterval while another connection waits for its slot.
func (connection *framedConnection) scheduleProgressCheck() {
	const checkInterval = guard.SlotInterval / 10
	large := connection.large
	large.timer = connection.server.Loop.Schedule(checkInterval, func() {
		large.remainingTime, large.stallTime = large.remainingTime-checkInterval, large.stallTime+checkInterval
		if len(connection.message) >= large.checkedBytes+guard.MinSlotBytes {
			large.checkedBytes, large.stallTime = len(connection.message), 0
		}
		if large.remainingTime <= 0 || large.hasSlot && large.stallTime >= guard.SlotInterval && connection.server.Budgets.Inbound.Slots.CountWaiters() > 0 {
			connection.close()
		} else {
			connection.scheduleProgressCheck()
		}
	})
}

// finishLargeMessage returns the function that releases the charge of the current message, if it has one.
func (connection *framedConnection) finishLargeMessage() (release func()) {
	large := connection.large
	if connection.large = nil; large == nil {
		return func() {}
	}
	large.timer.Cancel()
	return large.release
}
