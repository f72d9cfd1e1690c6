package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/session"
)

// Session records what its calls have received: reads, write results, failed preconditions, receipts and feed events.
// A read with UsesSession takes one round trip to any replica. It returns nothing older than those results, but may lack other
// sessions' recent writes and purges. Use one Session for each end user. It is safe for concurrent use, and needs no closing.
type Session struct {
	client  *Client
	binding *binding
	mutex   sync.Mutex
	token   *session.Token
}

// sessionKey is the context key of a Session.
type sessionKey struct{ client *Client }

// NewSession returns a session of the client's present cluster that has received nothing.
func (client *Client) NewSession() *Session {
	client.hasSessions.Store(true)
	bound := client.binding.Load()
	clusterID := uint64(client.getAncestry(bound).GetClusterID())
	return &Session{client: client, binding: bound, token: session.NewToken(clusterID, session.MaxSegmentCount)}
}

// BindContext returns a context whose calls on the session's client belong to the session.
// Once a recovery has replaced the cluster, they fail with ErrClusterReplaced.
func (current *Session) BindContext(ctx context.Context) context.Context {
	return context.WithValue(current.client.attachBinding(ctx, current.binding), sessionKey{current.client}, current)
}

// GetToken returns what the session has received, for MergeToken in any process and in any of the clients.
// The token has at most 3,800 URL-safe characters. It is not encrypted, and contains up to 128 bytes of each of its keys.
func (current *Session) GetToken() string {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return current.token.Encode()
}

// MergeToken adds a result of GetToken to what the session has received. The token of another cluster gives ErrPreconditionFailed,
// which also matches ErrClusterReplaced for a predecessor. Only a new session without that token can then continue.
func (current *Session) MergeToken(token string) error {
	decoded, err := session.DecodeToken(token)
	if err != nil {
		return newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
	}
	if actual, expected := decoded.GetClusterID(), current.token.GetClusterID(); actual != expected {
		failure := newError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "the session token is from cluster %d, expected cluster %d", actual, expected)
		if slices.Contains(current.client.getAncestry(current.binding), identity.ClusterID(actual)) {
			failure.cause = fmt.Errorf("%w, and may have lost what the session has received", ErrClusterReplaced)
		}
		return failure
	}
	current.updateToken(func(own *session.Token) { own.Merge(decoded) })
	return nil
}

// findSession returns the session of ctx, or nil.
func (client *Client) findSession(ctx context.Context) *Session {
	if !client.hasSessions.Load() {
		return nil
	}
	found, _ := ctx.Value(sessionKey{client}).(*Session)
	return found
}

// updateToken does nothing for a nil session. A result raises the token before its caller gets it.
func (current *Session) updateToken(update func(*session.Token)) {
	if current != nil {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		update(current.token)
	}
}

// observeResponse raises the session of the call, if it has one.
func (call *call) observeResponse(response *pb.Response) {
	if current := call.client.findSession(call.ctx); current != nil {
		var request pb.Request
		_ = request.UnmarshalVTUnsafe(call.payload) // newCall has encoded it. The caller may have reused its arguments.
		current.updateToken(func(token *session.Token) { token.ObserveResponse(&request, response) })
	}
}
