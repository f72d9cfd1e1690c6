// Package server runs a node as a process: it finds the node's cluster, and serves peers, gRPC and
// HTTP on one port.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/dirlock"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/transport"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	// budgetShare is the fraction of --memory for requests in flight, and again for unsent responses.
	budgetShare = 16
	// drainTimeout bounds the transfer of leaderships at shutdown.
	drainTimeout = 10 * time.Second
	// stopGracePeriod lets the requests in flight finish, and their clients learn the new leaders.
	stopGracePeriod = 250 * time.Millisecond
)

// Server is one node's process.
type Server struct {
	config    Config
	logger    *slog.Logger
	startTime time.Time
	bootID    identity.BootID
	identity  atomic.Pointer[nodeIdentity]
	// identityMutex serializes the writes of identity.
	identityMutex sync.Mutex
	// formationMutex lets one attempt at a time found or join a cluster.
	formationMutex sync.Mutex
	// contacts holds the members that have called while the node had no cluster.
	contacts        contactList
	memberAddresses addressTable
	recovery        recoveryService
	// startupReason says what the node waits for. It is nil once the node runs, and the fields
	// below do not change from then on.
	startupReason atomic.Pointer[string]
	isStopping    atomic.Bool
	// fail ends Run with an error.
	fail context.CancelCauseFunc
	// nodeFailure receives the node's first fatal error, even once a shutdown has begun.
	nodeFailure chan error

	loop     *osenv.Loop
	executor *osenv.Executor
	directFS *osfs.DirectFS
	network  *transport.TCP
	// node and clock belong to the loop.
	node  *node.Node
	clock *hlc.Clock
	// serve runs an admitted request, on the loop. A service may wrap it.
	serve func(*pb.Request, func(*pb.Response))
	// authorizer is nil if every caller may do everything.
	authorizer   Authorizer
	grpcServer   *guardedRegistrar
	framedServer *framedServer

	// waitingScanBudget is the part of requestBudget for scans that wait for credit. retainedInputBudget
	// holds the large messages of streams whose credit ended within them.
	waitingScanBudget, retainedInputBudget byteBudget

	requestBudget, largeRequestBudget byteBudget
	responseBudget                    responseBudget
	inbound                           *inboundBudget
	calls                             *callLimiter
	unflushed                         connectionQueue
	metrics                           *metrics
	// givenUpPurges is nil until watchGivenUpPurges has listed them.
	givenUpPurges atomic.Pointer[[]*pb.Purge]
}

// minHugePageMemoryBytes keeps small nodes on small pages, with which an idle heap takes less memory.
const minHugePageMemoryBytes = 1 << 30

// Run serves until ctx ends, and then drains the node. It returns early if the node fails.
// config is valid.
func Run(ctx context.Context, config Config) error {
	if config.MemoryBytes >= minHugePageMemoryBytes {
		go osenv.EnableHugePages(config.MemoryBytes / 4 * 3).PopulateAhead(ctx)
		go osenv.StabilizeHeapGoal(ctx)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(getRuntimeLimit(config.MemoryBytes))
	}
	osenv.RaiseTimerSlack()
	if err := osfs.New().MakeDirectory(config.DataDirectory); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	lock, err := dirlock.Acquire(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	listener, err := config.openListener()
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	if config.Credentials != nil {
		go config.Credentials.WatchFiles(ctx.Done(), certificateReloadInterval, config.Logger)
	}
	for err = errRestart; errors.Is(err, errRestart); {
		err = runServer(ctx, config, listener.(*net.TCPListener))
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// runServer closes only a duplicate of listener, so that the port stays open while the node restarts.
func runServer(ctx context.Context, config Config, listener *net.TCPListener) error {
	server := &Server{config: config, logger: config.Logger, startTime: time.Now(), bootID: identity.BootID(rand.Uint64() | 1)}
	server.nodeFailure = make(chan error, 1)
	server.setBudgets(config.MemoryBytes / budgetShare)
	server.metrics = newMetrics(server)
	server.setStartupReason("it is looking for its cluster")
	ctx, server.fail = context.WithCancelCause(ctx)
	defer server.fail(nil)

	stored, err := openIdentity(config.DataDirectory)
	if err != nil {
		return err
	}
	server.identity.Store(&stored)
	server.recovery.server = server
	if err := server.recovery.loadState(); err != nil {
		return err
	}
	file, err := listener.File()
	if err != nil {
		return err
	}
	duplicate, err := net.FileListener(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	defer duplicate.Close()
	return server.serveListener(ctx, duplicate)
}

func (server *Server) setBudgets(budgetBytes int64) {
	server.requestBudget.limitBytes, server.responseBudget.limitBytes = budgetBytes, budgetBytes
	server.largeRequestBudget.limitBytes = max(budgetBytes/2, 1)
	server.waitingScanBudget.limitBytes, server.retainedInputBudget.limitBytes = budgetBytes/4, budgetBytes
	server.inbound, server.calls = newInboundBudget(budgetBytes), newCallLimiter(budgetBytes/2)
}

func (server *Server) serveListener(ctx context.Context, listener net.Listener) error {
	descriptorLimit, err := getDescriptorLimit()
	if err != nil {
		return err
	}
	peerListener, clientListener := transport.SplitListener(listener, descriptorLimit, server.logger)
	peerListener = server.recordContacts(peerListener)
	router := newClientRouter(clientListener, server.config.Credentials.NewServerConfig())
	go router.run(ctx)
	httpServer := server.newHTTPServer()
	go func() { _ = httpServer.Serve(router.newListener(router.httpConnections)) }()
	defer httpServer.Close()
	server.framedServer = server.startFramedServer(router.newListener(router.framedConnections))
	defer server.framedServer.closeConnections() // A failed node never answers the requests that its streams wait for.

	startupServer := server.newStartupServer()
	go func() { _ = startupServer.Serve(router.newListener(router.grpcConnections)) }()
	defer startupServer.Stop()

	isNew := server.identity.Load().ClusterID == 0
	if isNew {
		if err := server.findCluster(ctx); err != nil {
			return err
		}
		if err := server.recovery.loadState(); err != nil {
			return err
		}
	}
	server.setStartupReason("it is reading its files")
	err = server.startNode(ctx, peerListener, descriptorLimit)
	if frozen, isFrozen := errors.AsType[*node.FrozenError](err); isFrozen {
		return server.serveFrozen(ctx, frozen, startupServer)
	} else if err != nil {
		return err
	}
	server.node.Directory.SetAddressChecker(server.makeAddressChecker(ctx))
	server.grpcServer = server.newGRPCServer()
	server.registerServices()
	server.registerPeerMethods()
	server.enforceRoles()
	server.loop.SetCycleInterval(server.config.CycleInterval, uint32(server.identity.Load().NodeID))
	server.loop.SetFlush(server.unflushed.flushConnections)
	go server.loop.Run()
	go server.executor.AdaptProcessorCount(ctx, server.loop)
	server.startupReason.Store(nil)
	server.recovery.setReady(server.node.GetRecoveryState(), nil)
	go startupServer.GracefulStop()
	go func() { _ = server.grpcServer.Serve(router.newListener(router.grpcConnections)) }()
	server.logger.Info("node started", "cluster_id", server.identity.Load().ClusterID, "address", server.config.AdvertiseAddress,
		"version", version.GetVersion(), "memory_bytes", server.config.MemoryBytes, "startup_time", server.getUptime())

	if !isNew {
		if err := server.checkJoinAddresses(ctx); err != nil {
			return err
		}
	}
	go server.exchangeAddresses(ctx)
	go server.announceCluster(ctx)
	go server.watchGivenUpPurges(ctx)
	<-ctx.Done()
	if err := context.Cause(ctx); errors.Is(err, errRestart) {
		return cmp.Or(server.closeNode(), err)
	} else if !errors.Is(err, context.Canceled) {
		// The state of a failed node is unknown, so it neither drains nor writes.
		return err
	}
	stopped := make(chan error, 1)
	go func() { stopped <- server.stop() }()
	select {
	case err := <-server.nodeFailure:
		return err
	case err := <-stopped:
		return err
	}
}

// failNode ends the loop after its current cycle, and Run with an error.
func (server *Server) failNode(cause error) {
	err := fmt.Errorf("the node cannot continue: %w", cause)
	server.loop.RequestStop()
	server.fail(err)
	select {
	case server.nodeFailure <- err:
	default:
	}
}

// startNode recovers the node from its files. The loop does not run yet.
func (server *Server) startNode(ctx context.Context, peerListener net.Listener, descriptorLimit int) (err error) {
	config, stored := &server.config, *server.identity.Load()
	if server.loop, err = osenv.NewLoop(); err != nil {
		return err
	}
	server.executor = osenv.NewExecutor()
	fileSystem, err := server.openFileSystem()
	if err != nil {
		return err
	}
	timeSource := env.Clock(server.loop)
	executor := env.Executor(flushingExecutor{backlogAwareExecutor{server.executor, &server.requestBudget}, &server.unflushed, server.loop})
	if config.Hooks.WrapExecutor != nil {
		executor = config.Hooks.WrapExecutor(executor)
	}
	if config.Hooks.WrapFS != nil {
		fileSystem = config.Hooks.WrapFS(fileSystem)
	}
	if config.Hooks.WrapClock != nil {
		timeSource = config.Hooks.WrapClock(timeSource)
	}
	server.clock = hlc.NewClock(timeSource, config.MaxClockOffset)
	server.logger = server.logger.With("node_id", stored.NodeID)
	server.network = transport.NewTCP(transport.TCPOptions{
		ClusterID: stored.ClusterID, NodeID: stored.NodeID, BootID: server.bootID, Address: config.AdvertiseAddress,
		MaxQueueBytes: int(config.MemoryBytes / budgetShare),
		Listener:      peerListener, Loop: server.loop, Clock: server.clock, TLS: config.Credentials.NewPeerConfig(), IsBlocked: config.Hooks.IsPeerBlocked, Logger: server.logger,
	})
	var network transport.Transport = server.network
	if config.Hooks.WrapTransport != nil {
		network = config.Hooks.WrapTransport(network, server.loop)
	}
	nodeConfig := node.Config{
		Identity: node.Identity{ClusterID: stored.ClusterID, NodeID: stored.NodeID, ReplicationFactor: stored.ReplicationFactor},
		Address:  config.AdvertiseAddress, Zone: config.Zone, DataDirectory: config.DataDirectory,
		Budgets: makeStoreBudgets(config.MemoryBytes, descriptorLimit),
		History: config.History, ErasureDeadline: config.ErasureDeadline,
		Tuning: config.Tuning, Loop: server.loop, Executor: executor, FS: fileSystem, Clock: server.clock, Transport: network,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: server.logger,
		Recovery: server.recovery.getState(), OnFailure: server.failNode, IsInitialized: stored.IsInitialized,
	}
	if config.Hooks.WrapClock != nil {
		nodeConfig.Loop = skewedLoop{server.loop, timeSource}
	}
	nodeConfig.SnapshotBytesPerSecond = config.SnapshotBytesPerSecond
	nodeConfig.Tuning.SplitBytes = uint64(config.SplitBytes)
	if nodeConfig.Witness, err = openWitness(ctx, raftlog.GetWitnessPath(stored.ownerClusterID, stored.NodeID), server.logger); err != nil {
		return err
	}
	if len(stored.Founding) == 0 {
		nodeConfig.Seed = &directory.Seed{}
		err = nodeConfig.Seed.UnmarshalVT(stored.Seed)
	} else {
		nodeConfig.Founding = &directory.Founding{}
		if err = nodeConfig.Founding.UnmarshalVT(stored.Founding); stored.IsInitialized {
			nodeConfig.Founding, nodeConfig.Seed = nil, nodeConfig.Founding.MakeSeed()
		}
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w", identityFileName, err)
	}
	if server.node, err = node.Start(nodeConfig); err != nil {
		return err
	}
	server.serve = server.node.Serve
	if stored.IsInitialized {
		return nil
	}
	stored.IsInitialized = true
	return server.storeIdentity(stored)
}

// stop moves the node's leaderships to its peers, and ends its goroutines. Whatever was
// acknowledged is already durable.
func (server *Server) stop() error {
	server.isStopping.Store(true)
	server.logger.Info("draining")
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	_, err := callOnLoop(ctx, server, func(done func(struct{}, *pb.Error)) {
		server.node.Directory.Drain(true, func(failure *pb.Error) { done(struct{}{}, failure) })
	})
	if err != nil {
		server.logger.Warn("the drain is incomplete", "error", err)
	}
	return server.closeNode()
}

// closeNode ends the node's goroutines, and releases its files.
func (server *Server) closeNode() error {
	server.isStopping.Store(true)
	forcedStop := time.AfterFunc(stopGracePeriod, server.grpcServer.Stop)
	defer forcedStop.Stop()
	var grpcStop sync.WaitGroup
	grpcStop.Go(server.grpcServer.GracefulStop)
	server.framedServer.stopAfter(stopGracePeriod)
	grpcStop.Wait()
	server.loop.Stop()
	server.network.Close()
	server.executor.Close()
	server.logger.Info("node stopped")
	return errors.Join(server.closeFileSystem(), server.node.Close())
}

func (server *Server) getUptime() time.Duration { return time.Since(server.startTime) }

func (server *Server) setStartupReason(reason string) { server.startupReason.Store(&reason) }

// isStarted reports whether the node's loop runs.
func (server *Server) isStarted() bool { return server.startupReason.Load() == nil }

func (server *Server) describeStartup() string {
	if reason := server.startupReason.Load(); reason != nil {
		return "the node is starting: " + *reason
	}
	return "the node has just started"
}

// skewedLoop gives every part of the node, the failure detector included, the wall time of Hooks.WrapClock.
type skewedLoop struct {
	env.Loop
	clock env.Clock
}

func (loop skewedLoop) GetWallTime() time.Time { return loop.clock.GetWallTime() }
