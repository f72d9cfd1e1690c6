// Package client is the Go client of Tidemark.
//
// A Client sends each call to the leader of its shard, batches concurrent calls, and retries
// through elections and splits. A write applies at most once, however often it is retried.
// Share one Client among all goroutines of a process.
//
// Each operation has a blocking form, and the frequent ones also have an asynchronous form. Both
// copy their arguments before they return. A callback runs exactly once, on a goroutine of the
// client, or on the caller's if the call is refused at once. It must not block, and so must not
// use the blocking forms or Close.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/security"
)

// The defaults of Options.
const (
	DefaultTimeout         = 30 * time.Second
	DefaultCutoffTimeout   = pb.DefaultCutoffTimeout
	DefaultMaxPendingCalls = 200_000
	DefaultMaxPendingBytes = 256 << 20
)

// Options configures a Client. Only Endpoints is required.
type Options struct {
	// Endpoints are the host:port addresses of any nodes. The client learns the others from them.
	Endpoints []string
	// ClusterID, unless zero, is the only cluster that the client accepts, besides its successors. "tidemark status" prints it.
	ClusterID uint64
	// StopsAtSuccessor makes every call fail with ErrClusterReplaced once a recovery has replaced the cluster.
	// Otherwise only the calls in progress do, and later ones go to the successor.
	StopsAtSuccessor bool
	// TLS enables TLS if it is not nil. The server must also have the common name of a node.
	TLS *tls.Config
	// Timeout limits a call, with its retries, if the call's context has no deadline.
	Timeout time.Duration
	// CutoffTimeout limits the time in which a default cutoff is fixed, and so how long after the start
	// of a range delete a write can be sent and still be removed. Its limit is one minute.
	CutoffTimeout time.Duration
	// MaxPendingCalls and MaxPendingBytes limit the unanswered calls and their encoded size.
	// A call above either limit fails at once with ErrOverloaded.
	MaxPendingCalls, MaxPendingBytes int
	// Zone is the --zone of the nearest nodes, whose replicas session reads prefer. Without it, they prefer the leaders.
	Zone string
	// UsesGRPCStream sends reads and writes over gRPC, for a path through an HTTP proxy. It is off
	// because a direct connection to each node costs less CPU and latency (journal/client-stream.md).
	UsesGRPCStream bool
	// DialOptions are added to those of every gRPC connection. Any option implies UsesGRPCStream.
	DialOptions []grpc.DialOption

	// maxRouteCount replaces defaultMaxRouteCount in tests.
	maxRouteCount int
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	// hasBaselineVersion is set once a node has reported at least version.BaselineClusterVersion.
	hasBaselineVersion atomic.Bool
	options            Options
	id                 uint64
	// origin is the zero of every time.Duration that is a point in time.
	origin time.Time
	// lifetime ends with Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	monitor    *monitor

	pendingCalls, pendingBytes atomic.Int64
	// outageCalls counts the pending calls with hasMetOutage.
	outageCalls atomic.Int64
	// The backlog behind rate limits has its own detector, so that it fails no call for another span.
	overload, rateLimitOverload overloadDetector
	cutoffs                     cutoffBatcher
	cutoffDurations             durationMean
	lookups                     routeLookups
	// hasSessions spares a client without any a search of each context.
	hasSessions atomic.Bool
	hedges      hedgePolicy

	// binding is that of new calls. It changes under routeMutex.
	binding atomic.Pointer[binding]
	// mismatchedAddresses receives the addresses at which another cluster has refused a call.
	mismatchedAddresses chan string
	watchChannels       watchChannels

	sequenceMutex sync.Mutex
	sequencer     routing.Sequencer

	// routeVersion increases with each change of routes.
	routeVersion atomic.Uint64
	// routeMutex guards the fields below.
	routeMutex  sync.RWMutex
	routes      *routing.Cache
	connections map[identity.NodeID]*connection
	// isInZone is empty without Options.Zone.
	isInZone map[identity.NodeID]bool
}

// Dial returns a client once one of options.Endpoints has answered with the cluster's nodes. It refuses
// endpoints that belong to two clusters, for which it waits up to a second for the other answers.
// The client then uses only that cluster and its successors, whichever nodes take over its addresses.
func Dial(ctx context.Context, options Options) (*Client, error) {
	if len(options.Endpoints) == 0 {
		return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "Options.Endpoints has 0 addresses, expected at least 1")
	}
	if options.Timeout < 0 || options.MaxPendingCalls < 0 || options.MaxPendingBytes < 0 {
		return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"Options has Timeout %v, MaxPendingCalls %d and MaxPendingBytes %d, expected none to be negative",
			options.Timeout, options.MaxPendingCalls, options.MaxPendingBytes)
	}
	if options.CutoffTimeout < 0 || options.CutoffTimeout > pb.MaxCutoffTimeout {
		return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"Options.CutoffTimeout is %v, expected 0 to %v", options.CutoffTimeout, pb.MaxCutoffTimeout)
	}
	options.CutoffTimeout = cmp.Or(options.CutoffTimeout, DefaultCutoffTimeout)
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.MaxPendingCalls = cmp.Or(options.MaxPendingCalls, DefaultMaxPendingCalls)
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, DefaultMaxPendingBytes)
	options.maxRouteCount = cmp.Or(options.maxRouteCount, defaultMaxRouteCount)
	options.TLS = security.RequireNodeName(options.TLS)
	client := &Client{
		options:             options,
		id:                  max(rand.Uint64(), 1),
		origin:              time.Now(),
		mismatchedAddresses: make(chan string, maxQueuedMismatchCount),
		routes:              routing.NewCache(),
		isInZone:            map[identity.NodeID]bool{},
		connections:         map[identity.NodeID]*connection{},
	}
	client.lifetime, client.cancel = context.WithCancel(context.Background())
	client.binding.Store(client.newBinding(recipient.MakeAncestry(options.ClusterID)))
	client.cutoffs.batches = map[cutoffBatchKey]*cutoffBatch{}
	client.lookups.queue = make(chan routeLookup, maxQueuedLookupCount)
	client.monitor = newMonitor(client)
	if err := client.loadFirstRoutes(ctx); err != nil {
		client.cancel()
		return nil, err
	}
	client.goroutines.Go(client.monitor.run)
	client.goroutines.Go(client.watchSuccessors)
	client.goroutines.Go(func() { client.runLookups(lookupWorkerCount - 1) })
	return client, nil
}

func (client *Client) loadFirstRoutes(ctx context.Context) error {
	ctx, cancel := client.limitContext(ctx)
	defer cancel()
	endpoints, first := client.options.Endpoints, client.binding.Load()
	var failure *pb.Error
	if client.options.ClusterID != 0 && !client.options.StopsAtSuccessor {
		first.ancestry, failure = first.ancestry.SelectLatest(client.fetchAncestries(ctx, endpoints)...)
	} else if client.options.ClusterID == 0 && len(endpoints) > 1 {
		first.ancestry, failure = recipient.SelectCluster(endpoints, client.fetchAncestries(ctx, endpoints))
	}
	if failure != nil {
		return convertError(failure, nil)
	}
	return client.fetchRouteChanges(ctx)
}

// limitContext binds ctx to the present cluster, and applies Options.Timeout unless ctx has a deadline.
func (client *Client) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx = client.BindContext(ctx)
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, client.options.Timeout)
}

// getEndCause returns why a call with ctx may not continue, or nil.
func (client *Client) getEndCause(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return client.getBinding(ctx).getEndCause()
}

// GetClusterID returns the ID of the client's cluster, which changes when the client follows a successor.
func (client *Client) GetClusterID() uint64 {
	return uint64(client.getAncestry(client.binding.Load()).GetClusterID())
}

// Close fails the unanswered calls with ErrClosed, and returns when the client's goroutines have
// ended. The error is always nil.
func (client *Client) Close() error {
	client.cancel()
	for _, connection := range client.listConnections() {
		// A connection starts its goroutine under its mutex, and only before the lifetime ends.
		connection.close()
	}
	client.goroutines.Wait()
	return nil
}

// getTime returns the monotonic time since origin.
func (client *Client) getTime() time.Duration { return time.Since(client.origin) }

// waitForResult runs an asynchronous operation and returns its result.
func waitForResult[Result any](ctx context.Context, client *Client, start func(done func(Result, error))) (Result, error) {
	return startWaitable(ctx, client, start)()
}

// startWaitable starts an asynchronous operation, and returns a function that waits for its result.
func startWaitable[Result any](ctx context.Context, client *Client, start func(done func(Result, error))) func() (Result, error) {
	var outcome struct {
		result Result
		err    error
	}
	finished := make(chan struct{})
	start(func(result Result, err error) {
		outcome.result, outcome.err = result, err
		close(finished)
	})
	return func() (Result, error) {
		select {
		case <-finished:
		case <-ctx.Done():
			// The monitor ends the call, because only it can tell whether an attempt was sent.
			client.monitor.requestSweep()
			<-finished
		}
		return outcome.result, outcome.err
	}
}
