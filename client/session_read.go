package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/session"
)

var errHedgeEnded = errors.New("the other call of the session read decides its result")

// hedgePolicy is shared by all sessions of a client.
type hedgePolicy struct {
	mutex sync.Mutex
	routing.HedgePolicy
}

// sessionRead is the state that the call of a session read shares with its hedge, a second call with one attempt.
type sessionRead struct {
	// isRecent is set if a follower has probably not applied the read's minimum timestamp.
	isRecent   bool
	isFinished atomic.Bool
	// node is that of the first call's first attempt, or zero if the read cannot be hedged.
	node atomic.Uint32
}

// newReadCall is newCall for a read that startRead dispatches. With usesSession, it is a get or a scan, and gets its session field.
func (client *Client) newReadCall(ctx context.Context, request *pb.Request, span keyspan.Span, usesSession bool) (*call, error) {
	if !usesSession {
		return client.newCall(ctx, request, span)
	}
	current := client.findSession(ctx)
	if current == nil {
		return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"UsesSession is set, but the context has no session of this client; pass the result of Session.BindContext")
	}
	current.updateToken(func(token *session.Token) { token.SetSessionField(request) })
	created, err := client.newCall(ctx, request, span)
	if err == nil {
		created.sessionRead = &sessionRead{
			isRecent: client.options.Zone != "" && Timestamp(request.GetSession().MinTimestamp) > NewTimestamp(time.Now().Add(-routing.FollowerLag)),
		}
	}
	return created, err
}

// startRead dispatches a result of newReadCall, and schedules the hedge of a session read.
func (call *call) startRead() {
	if call.sessionRead == nil {
		call.dispatch()
		return
	}
	client, read, done, retry := call.client, call.sessionRead, call.done, call.retry
	client.hedges.mutex.Lock()
	delay := client.hedges.StartRead()
	client.hedges.mutex.Unlock()
	timer := time.AfterFunc(delay, func() { sendHedge(call, retry, done) })
	call.done = func(response *pb.Response, err error) {
		if timer.Stop(); !read.isFinished.Swap(true) {
			done(response, err)
		}
	}
	call.dispatch()
}

// sendHedge uses only the fields of first that never change. retry is its state before any attempt.
func sendHedge(first *call, retry routing.Call, done func(*pb.Response, error)) {
	client, read := first.client, first.sessionRead
	if read.isFinished.Load() || read.node.Load() == 0 {
		return
	}
	client.hedges.mutex.Lock()
	isPermitted := client.hedges.ReserveHedge()
	client.hedges.mutex.Unlock()
	if !isPermitted {
		return
	}
	client.pendingCalls.Add(1)
	client.pendingBytes.Add(int64(len(first.payload)))
	hedge := &call{
		client: client, binding: first.binding, ctx: first.ctx, payload: first.payload, retry: retry, sessionRead: read, isHedge: true,
		startTime: first.startTime, attemptTime: client.getTime(),
		done: func(response *pb.Response, err error) {
			if err == nil && !read.isFinished.Swap(true) {
				done(response, nil)
			}
		},
	}
	hedge.dispatch()
}

// selectSessionReplica returns the connection for the first attempt of a session read. It returns nil if the usual choice applies,
// or if a hedge has no other replica. The caller holds routeMutex.
func (call *call) selectSessionReplica(segment routing.Segment) *connection {
	client, read := call.client, call.sessionRead
	preference := routing.SessionPreference{
		IsInZone:      func(node identity.NodeID) bool { return client.isInZone[node] },
		PrefersLeader: read.isRecent || call.isHedge, ExcludedNode: identity.NodeID(read.node.Load()),
	}
	node := call.retry.SelectSessionTarget(segment, call, preference)
	read.node.CompareAndSwap(0, uint32(node))
	return client.connections[node]
}

// isSuperseded reports whether the call is a part of a session read, and needs no further attempt.
func (call *call) isSuperseded() bool {
	return call.sessionRead != nil && (call.sessionRead.isFinished.Load() || call.isHedge && call.retry.GetLastFailure() != nil)
}
