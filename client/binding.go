package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recipient"
)

// binding is the client's use of one cluster. Each operation and connection belongs to one binding, and ends with it.
// So no request ID, cutoff, fence or timestamp that the client has from a cluster reaches its successor.
type binding struct {
	// ancestry is guarded by Client.routeMutex. Its cluster ID does not change after Dial.
	ancestry recipient.Ancestry
	isFirst  bool
	// routeCursor is nil until the first response to GetRoutes has been merged.
	routeCursor atomic.Pointer[routeCursor]
	// lifetime ends with Close, or with a cause that matches ErrClusterReplaced.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	received receivedTimestamps
	// sharedAddresses holds the addresses that have led to more than one node, as a load balancer's does.
	sharedAddresses sync.Map
}

// bindingKey is the context key of the binding of an operation with several requests.
type bindingKey struct{ client *Client }

func (client *Client) newBinding(ancestry recipient.Ancestry) *binding {
	created := &binding{ancestry: ancestry, isFirst: client.binding.Load() == nil}
	created.lifetime, created.cancel = context.WithCancelCause(client.lifetime)
	return created
}

// getBinding returns the binding of ctx, or else the current one.
func (client *Client) getBinding(ctx context.Context) *binding {
	current := client.binding.Load()
	if current.isFirst {
		return current
	}
	if bound, isBound := ctx.Value(bindingKey{client}).(*binding); isBound {
		return bound
	}
	return current
}

// BindContext returns a context whose calls only the client's present cluster serves. Once a recovery has replaced that cluster,
// they fail with ErrClusterReplaced. Use it for calls that pass on each other's timestamps, such as the pages of a scan.
func (client *Client) BindContext(ctx context.Context) context.Context {
	return client.attachBinding(ctx, client.getBinding(ctx))
}

func (client *Client) attachBinding(ctx context.Context, bound *binding) context.Context {
	return context.WithValue(ctx, bindingKey{client}, bound)
}

func (client *Client) getAncestry(bound *binding) recipient.Ancestry {
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	return bound.ancestry
}

// getEndCause returns ErrClosed, an error that matches ErrClusterReplaced, or nil.
func (binding *binding) getEndCause() error {
	if binding.lifetime.Err() == nil {
		return nil
	}
	if cause := context.Cause(binding.lifetime); errors.Is(cause, ErrClusterReplaced) {
		return cause
	}
	return ErrClosed
}

// markOutcomeUnknown makes err, the failure of a write, match ErrOutcomeUnknown if its cluster was replaced, and reports that.
// The successor may lack the write, and also the record of its refusal.
func markOutcomeUnknown(err error) bool {
	failure, isFailure := errors.AsType[*Error](err)
	if !isFailure || !errors.Is(failure.cause, ErrClusterReplaced) {
		return false
	}
	failure.Code = pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	return true
}

// omitReplacedCutoff wraps the callback of a purge, so that the caller cannot repeat it with a replaced cluster's cutoff.
func omitReplacedCutoff(done func(WriteResult, error)) func(WriteResult, error) {
	return func(result WriteResult, err error) {
		if markOutcomeUnknown(err) {
			result = WriteResult{}
		}
		done(result, err)
	}
}
