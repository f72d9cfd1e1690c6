// Package rpc provides typed requests and responses between nodes, with timeouts.
//
// A handler receives a request at most once, but may do so after the call has timed out.
// Requests and responses are immutable once handed over: a call to the own node shares them.
package rpc

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// Errors of a failed call, for errors.Is. Each error matches one of the causes, and also
// ErrNotDelivered if the handler certainly did not run.
var (
	ErrTimeout      = errors.New("timeout")
	ErrPeerDown     = errors.New("peer is unreachable")
	ErrRefused      = errors.New("peer cannot serve the request")
	ErrNotDelivered = errors.New("request was not delivered")
)

// MayHaveBeenDelivered reports whether the handler of a call that failed with err may have run,
// or may still run.
func MayHaveBeenDelivered(err error) bool { return !errors.Is(err, ErrNotDelivered) }

// Message is a pointer to a message that vtprotobuf generated.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(encoded []byte) error
}

// BulkMessage is a request with one large field, which neither endpoint copies. The caller may reuse its bytes after a response.
type BulkMessage interface {
	GetBulkField() (number protowire.Number, data *[]byte)
	UnmarshalVTUnsafe(encoded []byte) error
}

// MessagePointer constrains a Message to be a pointer to T.
type MessagePointer[T any] interface {
	*T
	Message
}

// MethodID identifies a method on the wire. It is never reused for other message types.
type MethodID uint8

// Method describes one kind of call. It is immutable, and normally a package-level variable.
type Method[Request, Response Message] struct {
	id          MethodID
	channel     transport.Channel // Of the requests.
	newRequest  func() Message
	newResponse func() Message
}

// NewMethod declares a method, for example NewMethod[pb.GetRequest, pb.GetResponse](7).
func NewMethod[Request, Response any, RequestPointer MessagePointer[Request], ResponsePointer MessagePointer[Response]](
	id MethodID,
) Method[RequestPointer, ResponsePointer] {
	return Method[RequestPointer, ResponsePointer]{
		id:          id,
		channel:     transport.ChannelRPC,
		newRequest:  func() Message { return RequestPointer(new(Request)) },
		newResponse: func() Message { return ResponsePointer(new(Response)) },
	}
}

// AsBulk returns the same method with its requests on transport.ChannelSnapshot, where they do
// not delay other calls.
func (method Method[Request, Response]) AsBulk() Method[Request, Response] {
	method.channel = transport.ChannelSnapshot
	return method
}

// Handle makes endpoint serve the method. The handler calls respond at most once, on the loop,
// at any later time. Registering an ID twice panics.
func (method Method[Request, Response]) Handle(
	endpoint *Endpoint, handler func(from identity.NodeID, request Request, respond func(Response)),
) {
	if endpoint.services[method.id] != nil {
		panic(fmt.Sprintf("rpc: method %d already has a handler", method.id))
	}
	endpoint.services[method.id] = &service{
		newRequest: method.newRequest,
		serve: func(from identity.NodeID, callID uint64, request Message) {
			handler(from, request.(Request), func(response Response) { endpoint.sendResponse(from, callID, response) })
		},
	}
}

// Call sends request to a node, without retries. done runs exactly once, on the loop, and never
// inside Call. The call fails before its timeout if the node is or goes down, or restarts.
func (method Method[Request, Response]) Call(
	endpoint *Endpoint, to identity.NodeID, request Request, timeout time.Duration, done func(Response, error),
) {
	endpoint.startCall(method.channel, request, timeout, &call{
		to: to, method: method.id, newResponse: method.newResponse,
		done: func(message Message, err error) {
			response, _ := message.(Response)
			done(response, err)
		},
	})
}

// Notify sends request to a node, best effort. The handler's response is discarded.
func (method Method[Request, Response]) Notify(endpoint *Endpoint, to identity.NodeID, request Request) {
	endpoint.sendRequest(to, method.channel, method.id, noCallID, request)
}
