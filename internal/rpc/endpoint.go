package rpc

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/transport"
)

// A message is its kind, a method ID, a call ID and a body.
const (
	kindRequest  = 1 // The body is the request.
	kindResponse = 2 // The body is the response.
	kindRefusal  = 3 // The body is the reason, as text.

	headerBytes = 10
	// noCallID marks a request that expects no response.
	noCallID = 0
)

// Options configures an Endpoint.
type Options struct {
	NodeID    identity.NodeID
	Loop      env.Loop
	Transport transport.Transport
	// Liveness fails the calls to a watched peer that is down. It may be nil.
	Liveness *liveness.Monitor
}

// Stats counts an endpoint's calls.
type Stats struct {
	PendingCount                         int
	CallCount, FailureCount, ServedCount uint64
}

type service struct {
	newRequest func() Message
	serve      func(from identity.NodeID, callID uint64, request Message)
}

type call struct {
	to          identity.NodeID
	method      MethodID
	newResponse func() Message
	done        func(Message, error)
	timer       env.Timer
	// bootID is the peer's latest known boot when the request was sent.
	bootID identity.BootID
}

// Endpoint sends and serves one node's calls. Only the node's loop may use it.
type Endpoint struct {
	options    Options
	services   [math.MaxUint8 + 1]*service
	calls      map[uint64]*call
	lastCallID uint64
	buffer     []byte
	stats      Stats
}

// NewEndpoint returns an endpoint and registers it on transport.ChannelRPC and ChannelSnapshot.
func NewEndpoint(options Options) *Endpoint {
	endpoint := &Endpoint{
		options: options,
		calls:   map[uint64]*call{},
		// The random start keeps a response to an earlier boot from matching a call of this one.
		lastCallID: uint64(options.Transport.GetBootID(options.NodeID)) >> 1,
	}
	options.Transport.Register(transport.ChannelRPC, endpoint.receiveMessage)
	options.Transport.Register(transport.ChannelSnapshot, endpoint.receiveMessage)
	options.Transport.SubscribeDisconnect(func(node identity.NodeID) { endpoint.failCalls(node, 0) })
	if options.Liveness != nil {
		options.Liveness.Subscribe(func(node identity.NodeID, event liveness.Event) {
			if event == liveness.EventDown {
				endpoint.failCalls(node, 0)
			} else if event == liveness.EventRestarted {
				endpoint.failCalls(node, options.Transport.GetBootID(node))
			}
		})
	}
	return endpoint
}

// GetNodeID returns the own node's ID.
func (endpoint *Endpoint) GetNodeID() identity.NodeID { return endpoint.options.NodeID }

// GetStats returns the current counters.
func (endpoint *Endpoint) GetStats() Stats {
	stats := endpoint.stats
	stats.PendingCount = len(endpoint.calls)
	return stats
}

func (endpoint *Endpoint) startCall(channel transport.Channel, request Message, timeout time.Duration, pending *call) {
	endpoint.lastCallID++
	endpoint.stats.CallCount++
	callID, cause := endpoint.lastCallID, ErrTimeout
	isDown := endpoint.options.Liveness != nil && !endpoint.options.Liveness.IsLive(pending.to)
	if isDown || !endpoint.sendRequest(pending.to, channel, pending.method, callID, request) {
		timeout, cause = 0, fmt.Errorf("%w: %w", ErrNotDelivered, ErrPeerDown)
	}
	pending.bootID = endpoint.options.Transport.GetBootID(pending.to)
	pending.timer = endpoint.options.Loop.Schedule(timeout, func() { endpoint.finishCall(callID, nil, cause) })
	endpoint.calls[callID] = pending
}

func (endpoint *Endpoint) finishCall(callID uint64, response Message, err error) {
	pending := endpoint.calls[callID]
	if pending == nil {
		return
	}
	delete(endpoint.calls, callID)
	pending.timer.Cancel()
	if err != nil {
		endpoint.stats.FailureCount++
		response, err = nil, fmt.Errorf("call method %d on node %d: %w", pending.method, pending.to, err)
	}
	pending.done(response, err)
}

// failCalls fails the calls to node, in call order, except those sent to the non-zero currentBootID.
func (endpoint *Endpoint) failCalls(node identity.NodeID, currentBootID identity.BootID) {
	var callIDs []uint64
	for callID, pending := range endpoint.calls {
		if pending.to == node && (currentBootID == 0 || pending.bootID != currentBootID) {
			callIDs = append(callIDs, callID)
		}
	}
	slices.Sort(callIDs)
	for _, callID := range callIDs {
		endpoint.finishCall(callID, nil, ErrPeerDown)
	}
}

func (endpoint *Endpoint) sendRequest(to identity.NodeID, channel transport.Channel, method MethodID, callID uint64, request Message) bool {
	if to != endpoint.options.NodeID {
		return endpoint.sendMessage(to, channel, kindRequest, method, callID, request)
	}
	endpoint.options.Loop.Defer(env.PhasePropose, func() {
		if target := endpoint.services[method]; target != nil {
			endpoint.stats.ServedCount++
			target.serve(to, callID, request)
		} else {
			endpoint.finishCall(callID, nil, fmt.Errorf("%w: %w: no handler", ErrNotDelivered, ErrRefused))
		}
	})
	return true
}

func (endpoint *Endpoint) sendResponse(to identity.NodeID, callID uint64, response Message) {
	switch {
	case callID == noCallID:
	case to == endpoint.options.NodeID:
		endpoint.options.Loop.Defer(env.PhasePropose, func() { endpoint.finishCall(callID, response, nil) })
	default:
		endpoint.sendMessage(to, transport.ChannelRPC, kindResponse, 0, callID, response)
	}
}

func appendHeader(buffer []byte, kind byte, method MethodID, callID uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, kind, byte(method)), callID)
}

func (endpoint *Endpoint) sendMessage(to identity.NodeID, channel transport.Channel, kind byte, method MethodID, callID uint64, body Message) bool {
	var bulkHeader, bulkData []byte
	if bulk, isBulk := body.(BulkMessage); isBulk { // The field follows the others, as a part of its own.
		number, field := bulk.GetBulkField()
		bulkData, *field = *field, nil
		bulkHeader = protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.BytesType), uint64(len(bulkData)))
		defer func() { *field = bulkData }()
	}
	bodyBytes := body.SizeVT()
	buffer := slices.Grow(appendHeader(endpoint.buffer[:0], kind, method, callID), bodyBytes)[:headerBytes+bodyBytes]
	if _, err := body.MarshalToSizedBufferVT(buffer[headerBytes:]); err != nil {
		panic(fmt.Sprintf("rpc: encode %T: %v", body, err))
	}
	if cap(buffer) <= transport.MaxCopiedBytes { // The transport may retain a larger one.
		endpoint.buffer = buffer
	}
	if len(bulkData) > 0 {
		return endpoint.options.Transport.Send(to, channel, buffer, bulkHeader, bulkData)
	}
	return endpoint.options.Transport.Send(to, channel, buffer)
}

func (endpoint *Endpoint) receiveMessage(from identity.NodeID, payload []byte) {
	if len(payload) < headerBytes {
		return
	}
	kind, method, callID, body := payload[0], MethodID(payload[1]), binary.LittleEndian.Uint64(payload[2:]), payload[headerBytes:]
	if kind == kindRequest {
		if err := endpoint.serveRequest(from, method, callID, body); err != nil && callID != noCallID {
			endpoint.options.Transport.Send(from, transport.ChannelRPC, appendHeader(nil, kindRefusal, 0, callID), []byte(err.Error()))
		}
		return
	}
	pending := endpoint.calls[callID]
	if pending == nil || pending.to != from {
		return
	}
	switch kind {
	case kindResponse:
		response := pending.newResponse()
		endpoint.finishCall(callID, response, response.UnmarshalVT(body))
	case kindRefusal:
		// A duplicate of the request may still reach a handler, so this is not ErrNotDelivered.
		endpoint.finishCall(callID, nil, fmt.Errorf("%w: %s", ErrRefused, body))
	}
}

func (endpoint *Endpoint) serveRequest(from identity.NodeID, method MethodID, callID uint64, body []byte) error {
	target := endpoint.services[method]
	if target == nil {
		return fmt.Errorf("method %d has no handler", method)
	}
	request := target.newRequest()
	unmarshal := request.UnmarshalVT
	if bulk, isBulk := request.(BulkMessage); isBulk {
		unmarshal = bulk.UnmarshalVTUnsafe
	}
	if err := unmarshal(body); err != nil {
		return fmt.Errorf("decode request of method %d: %w", method, err)
	}
	endpoint.stats.ServedCount++
	target.serve(from, callID, request)
	return nil
}
