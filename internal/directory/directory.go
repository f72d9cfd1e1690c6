// Package directory keeps the cluster's metadata (nodes, shard descriptors, settings and the
// erasure watermark) and carries out placement.
//
// The leader of the directory shard runs the service, which stores the records as rows of that
// shard and plans moves. Every node runs an agent, which reports to the service, follows its change
// feed, and splits and transfers the shards that the node leads. Nothing here is on the path of a
// read or write. All methods and callbacks run on the node's loop.
package directory

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/balancer"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/directory/service"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/statefile"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/merge"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/transport"
	"github.com/wilvane/tidemark/internal/version"
)

// Options configures a node's Directory.
type Options struct {
	ClusterID     identity.ClusterID
	NodeID        identity.NodeID
	Address, Zone string
	// Founding is set on a founder's first start, and Seed on every other start.
	Founding      *Founding
	Seed          *Seed
	Tuning        Tuning
	DataDirectory string
	Recoveries    recovery.History
	// Retention is stored in the node's record.
	Retention *directorypb.RetentionFlags

	Loop      env.Loop
	Executor  env.Executor
	FS        env.FS
	Clock     *hlc.Clock
	Transport transport.Transport
	Endpoint  *rpc.Endpoint
	Liveness  *liveness.Monitor
	Router    *routing.Router
	Store     *store.Store
	// Routes receives the routes of the data shards, and SystemRoutes those of the system shards.
	Routes, SystemRoutes *routing.Cache
	Random               *rand.Rand
	Logger               *slog.Logger
	// OnFailure stops a node that must not run in this cluster.
	OnFailure func(error)
}

// Stats counts the work of a node's agent, and of the service while the node runs it.
type Stats struct {
	ReportCount, FailedReportCount, ReceivedRecordCount  uint64
	ReceivedHintCount, RouteLookupCount, ServedPageCount uint64
	SplitCount, TransferCount                            uint64
	ServedReportCount, SentRecordCount, WriteCount       uint64
	StartedMoveCount                                     uint64
	ActiveMoveCount                                      int
	IsLeader                                             bool
}

// Directory is one node's agent, and its view of the cluster's metadata.
type Directory struct {
	Merges      *merge.Service
	LeaderZones *LeaderZones
	// OnClusterRecord, unless it is nil, runs after the node has accepted a cluster record. The simulation's checks use it.
	OnClusterRecord func(identity.ClusterID, *catalog.Copy)

	options Options
	catalog *catalog.Copy
	// hints holds the last hint of each shard from the feed, with where it was announced.
	hints map[identity.ShardID]*directorypb.LeaderHint
	// leaderLog holds the changes of leaders, across services.
	leaderLog catalog.LeaderLog
	// seedAddresses holds the addresses of nodes that the catalog may lack.
	seedAddresses map[identity.NodeID]string
	// observedPeers holds other nodes that the catalog may lack, whose addresses the transport has.
	observedPeers []identity.NodeID
	watchers      map[string][]func(value []byte)
	isDraining    bool
	search        serviceSearch
	changes       changeState

	confirmation   confirmationState
	loggedState    pb.NodeState
	addressChecker AddressChecker

	cacheFile   *cacheFile
	stored      storedRecoveries
	versionFile *versionFile
	reporter    *reporter
	feed        *feedReader
	fetcher     *pageFetcher
	pages       *pageServer
	finder      *routeFinder
	bounds      *boundEraser
	meter       *balancer.Meter
	balancer    *balancer.Balancer
	// service is nil unless this node leads the directory shard.
	service      *service.Service
	serviceStats service.Stats
	stats        Stats
}

// Open loads the node's copy of the records into the routing caches and the transport, and starts
// the agent once the loop runs. It blocks on I/O.
func Open(options Options) (*Directory, error) {
	options.Tuning = options.Tuning.applyDefaults()
	directory := &Directory{
		options:       options,
		hints:         map[identity.ShardID]*directorypb.LeaderHint{},
		seedAddresses: map[identity.NodeID]string{},
		watchers:      map[string][]func([]byte){},
		changes:       newChangeState(),
		meter:         balancer.NewMeter(options.Loop),
	}
	directory.cacheFile = &cacheFile{directory: directory}
	directory.bounds = &boundEraser{Directory: directory}
	directory.reporter = newReporter(directory)
	directory.feed = &feedReader{Directory: directory}
	directory.fetcher = &pageFetcher{Directory: directory, retryTimes: map[identity.NodeID]time.Duration{}}
	directory.pages = &pageServer{Directory: directory, pacer: service.Pacer{Loop: options.Loop}}
	directory.finder = &routeFinder{Directory: directory, futileRoutes: map[*pb.Route]bool{}}
	directory.Merges, directory.LeaderZones = directory.newMergeService(), &LeaderZones{directory: directory}
	directory.balancer = balancer.New(balancer.Options{
		Merger: directory.Merges, DisableMerges: options.Tuning.DisableMerges, BusyRequestRate: options.Tuning.BusyRequestRate,
		GetPhysicalTime: options.Clock.GetPhysicalTime, GetClusterVersion: directory.GetClusterVersion,
		NodeID: options.NodeID, SplitBytes: options.Tuning.SplitBytes, DisableBalancing: options.Tuning.DisableBalancing,
		Clock: options.Loop, Liveness: options.Liveness, Store: options.Store, Random: options.Random, Logger: options.Logger,
		CallAgent: directory.callAgent, Capacity: options.Tuning.Capacity,
		IsDedicatedLeader: func() bool { return directory.isDedicatedLeader() || directory.LeaderZones.shouldYield() },
		GetDiskFault:      options.Store.Disk.GetDiskFault,
		GetLayout:         func() placement.Layout { return directory.catalog.GetLayout() },
		CallService: func(request *directorypb.ServiceRequest, done func(*directorypb.ServiceResponse)) {
			directory.callService(request, callTimeout, done)
		},
	}, directory.meter)

	cached, err := directory.cacheFile.read()
	if errors.Is(err, statefile.ErrDamaged) {
		options.Logger.Warn("fetching the directory's records again", "error", err)
	} else if err != nil {
		return nil, err
	}
	if cached == nil && options.Founding != nil {
		cached = &directorypb.CacheFile{Records: catalog.MakeFoundingRecords(options.Founding)}
		if err := directory.cacheFile.write(cached); err != nil {
			return nil, err
		}
	}
	directory.catalog = catalog.NewCopy(options.NodeID, cached)
	for _, node := range directory.catalog.ListNodes() {
		directory.publishAddress(node)
	}
	for descriptor := range directory.catalog.ListShards() {
		directory.publishShard(descriptor.GetShardID())
	}
	if err := directory.checkMembership(); err != nil {
		return nil, err
	}
	directory.versionFile, err = openVersionFile(&options)
	if err != nil {
		return nil, err
	}
	directory.ObserveSeed(options.Seed)
	directory.WatchSetting(leaderZonesSetting, directory.LeaderZones.observeSetting)

	serviceMethod.Handle(options.Endpoint, directory.handleServiceRequest)
	relayMethod.Handle(options.Endpoint, directory.handleRelayRequest)
	pageMethod.Handle(options.Endpoint, directory.pages.handleRequest)
	seedMethod.Handle(options.Endpoint, directory.handleSeed)
	agentMethod.Handle(options.Endpoint, directory.handleAgentRequest)
	options.Store.OnStaleRoute = directory.LookUpRoute
	options.Store.SetReplicaAdmission(directory.checkNewReplica)
	options.Store.SetDescriptorLookup(func(shardID identity.ShardID) *pb.ShardDescriptor { return directory.catalog.GetShard(shardID) })
	options.Store.Timestamps.SetNodeLister(directory.listExpectedNodes)
	options.Store.Subscribe(store.Observer{
		OnRoute:          directory.observeLocalRoute,
		OnLeaderState:    func(shardID identity.ShardID, _ *shard.State) { directory.startService(shardID) },
		OnLeadershipLost: directory.stopService,
	})
	options.Loop.Post(func() {
		directory.applyClusterState()
		directory.reporter.runTick()
	})
	return directory, nil
}

// ObserveSeed tells the node where the directory shard is. seed may be nil or stale.
func (directory *Directory) ObserveSeed(seed *Seed) {
	for _, address := range seed.GetAddresses() {
		// The catalog's address stands while the service confirms it.
		node := identity.NodeID(address.NodeId)
		if directory.catalog.GetNode(node) == nil || directory.reporter.hasFailed {
			directory.seedAddresses[node] = address.Address
			directory.options.Transport.SetAddress(node, address.Address)
		}
	}
	directory.publishRoute(seed.GetRoute())
}

// GetSeed returns where this node believes the directory shard to be.
func (directory *Directory) GetSeed() *Seed {
	seed := &Seed{Route: directory.options.SystemRoutes.Find(nil)}
	for _, replica := range seed.Route.GetShard().GetReplicas() {
		if address := directory.GetAddress(replica.GetNode()); address != "" {
			seed.Addresses = append(seed.Addresses, &pb.NodeAddress{NodeId: uint32(replica.GetNode()), Address: address})
		}
	}
	return seed
}

// GetAddress returns the address of node, or "" if it is unknown.
func (directory *Directory) GetAddress(node identity.NodeID) string {
	if node == directory.options.NodeID {
		return directory.options.Address
	}
	if record := directory.catalog.GetNode(node); record.GetAddress() != "" {
		return record.Address
	}
	return directory.seedAddresses[node]
}

// GetNode returns the immutable record of node, or nil.
func (directory *Directory) GetNode(node identity.NodeID) *directorypb.NodeRecord {
	return directory.catalog.GetNode(node)
}

// ListNodes returns the immutable records of all nodes in ID order, removed ones included.
func (directory *Directory) ListNodes() []*directorypb.NodeRecord {
	return directory.catalog.ListNodes()
}

// GetRoute returns the newest known route of a shard, or nil.
func (directory *Directory) GetRoute(shardID identity.ShardID) *pb.Route {
	descriptor := directory.catalog.GetShard(shardID)
	if descriptor == nil {
		return nil
	}
	if route := directory.getRoutingCache(shardID).Find(descriptor.Start); route.GetShard().GetShardID() == shardID {
		return route
	}
	return &pb.Route{Shard: descriptor}
}

// IsSynced reports whether the node has received all records at least once since it started.
func (directory *Directory) IsSynced() bool { return directory.feed.isSynced }

// hasSequence reports whether the node has the records up to sequence.
func (directory *Directory) hasSequence(sequence uint64) bool {
	return directory.catalog.GetCompleteSequence() >= sequence
}

// IsLeader reports whether this node runs the service.
func (directory *Directory) IsLeader() bool { return directory.service != nil }

// GetErasedThrough returns a timestamp such that no file on any node holds a version that is
// hidden or shadowed at it.
func (directory *Directory) GetErasedThrough() hlc.Timestamp {
	return directory.GetWatermarks().GetLowest()
}

// GetStats returns the current counters.
func (directory *Directory) GetStats() Stats {
	stats, balancerStats := directory.stats, directory.balancer.GetStats()
	stats.SplitCount, stats.TransferCount = balancerStats.SplitCount, balancerStats.TransferCount
	stats.ServedReportCount, stats.SentRecordCount = directory.serviceStats.ServedReportCount, directory.serviceStats.SentRecordCount
	stats.WriteCount, stats.StartedMoveCount = directory.serviceStats.WriteCount, directory.serviceStats.StartedMoveCount
	if directory.service != nil {
		stats.IsLeader, stats.ActiveMoveCount = true, directory.service.CountActiveMoves()
	}
	return stats
}

// applyRecord adds a record from the change feed.
func (directory *Directory) applyRecord(record *directorypb.Record) {
	previousNode := directory.catalog.GetNode(identity.NodeID(record.Node.GetId()))
	for _, id := range directory.catalog.Put(record) {
		delete(directory.hints, id)
		directory.leaderLog.RemoveShard(id)
	}
	if record.Cluster != nil && directory.OnClusterRecord != nil {
		directory.OnClusterRecord(directory.options.ClusterID, directory.catalog)
	}
	if previousNode != nil && differsOnlyInFaults(previousNode, record.Node) { // Each fault would rewrite every node's cache file.
		directory.publishAddress(record.Node)
		directory.cacheFile.scheduleWrite(getRouteWriteDelay(directory.catalog.CountShards()))
	} else {
		directory.observeRecord(record)
	}
}

func differsOnlyInFaults(previous, current *directorypb.NodeRecord) bool {
	edited := proto.CloneOf(previous)
	edited.UnreachableTimestamp, edited.Faults = current.UnreachableTimestamp, current.Faults
	edited.AbsenceWatermark = current.AbsenceWatermark
	return proto.Equal(edited, current)
}

// observeRecord acts on a change of the catalog.
func (directory *Directory) observeRecord(record *directorypb.Record) {
	directory.publishLocation(record)
	switch {
	case record.Shard != nil:
		directory.options.Store.ObserveDescriptor(record.Shard)
		delay := getRouteWriteDelay(directory.catalog.CountShards())
		if record.Shard.GetShardID() == identity.DirectoryShardID { // After a restart, only the cache may prove a replica of it removed.
			delay = 0
		}
		directory.cacheFile.scheduleWrite(delay)
	case record.Setting != nil:
		for _, watcher := range directory.watchers[record.Setting.Name] {
			watcher(record.Setting.Value)
		}
		if record.Setting.Name == security.RolesSetting { // No process trusts the saved roles, and they may change many times a second.
			directory.cacheFile.scheduleWrite(getRouteWriteDelay(directory.catalog.CountShards()))
		} else {
			directory.cacheFile.scheduleWrite(0)
		}
	case record.Node != nil:
		directory.cacheFile.scheduleWrite(nodeWriteDelay)
	case record.Cluster.GetVersion() != directory.cacheFile.clusterVersion:
		directory.cacheFile.scheduleWrite(0)
	}
}

func (directory *Directory) publishLocation(record *directorypb.Record) {
	if record.Node != nil {
		directory.publishAddress(record.Node)
	}
	if record.Shard != nil {
		directory.publishShard(record.Shard.GetShardID())
	}
}

// publishAddress keeps the known address of a node whose restored registration has none.
func (directory *Directory) publishAddress(node *directorypb.NodeRecord) {
	if node.Address != "" {
		directory.options.Transport.SetAddress(identity.NodeID(node.Id), node.Address)
	}
}

// publishShard combines a shard's descriptor and leader hint, which arrive in either order.
func (directory *Directory) publishShard(shardID identity.ShardID) {
	hint := directory.hints[shardID]
	directory.publishRoute(&pb.Route{Shard: directory.catalog.GetShard(shardID), LeaderNodeId: hint.GetNodeId(), Term: hint.GetTerm()})
}

func (directory *Directory) publishRoute(route *pb.Route) {
	directory.getRoutingCache(route.GetShard().GetShardID()).Update(route)
}

func (directory *Directory) getRoutingCache(shardID identity.ShardID) *routing.Cache {
	if shardID.IsSystem() {
		return directory.options.SystemRoutes
	}
	return directory.options.Routes
}

// listExpectedNodes returns the nodes that should run.
func (directory *Directory) listExpectedNodes() []identity.NodeID {
	isRemoved := func(node identity.NodeID) bool { return catalog.IsRemoved(directory.GetNode(node)) }
	return slices.DeleteFunc(slices.Clone(directory.catalog.GetNodeIDs()), isRemoved)
}

// applyClusterState acts on the cluster version and on this node's own record.
func (directory *Directory) applyClusterState() {
	if err := directory.checkMembership(); err != nil {
		directory.observeOwnRecord(directory.GetNode(directory.options.NodeID))
		// The saved record stops the next process in Open, even if the directory is unreachable.
		directory.cacheFile.save(func(error) { directory.options.OnFailure(err) })
		return
	}
	directory.logNodeState()
	directory.observeOwnRecord(directory.GetNode(directory.options.NodeID))
	directory.restorePin()
	directory.options.Store.Scheduler.SetClusterVersion(directory.GetClusterVersion())
	directory.options.Store.Erasure.SetReportedErasedThrough(directory.catalog.GetCluster().GetWatermarkMap().Base)
	isDraining := directory.isDraining && !directory.balancer.IsEvacuating() // The restriction transfers without regard to load.
	directory.options.Liveness.SetDraining(isDraining || !catalog.IsActive(directory.GetNode(directory.options.NodeID)))
}

func (directory *Directory) checkMembership() error {
	options := &directory.options
	if err := version.CheckSupport(directory.GetClusterVersion(), options.Tuning.MaxVersion); err != nil {
		return err
	}
	if directory.GetNode(options.NodeID).GetState() == pb.NodeState_NODE_STATE_DESTROYED {
		return fmt.Errorf("the disk of node %d was declared destroyed, and may hold rows that were reported erased: "+
			"delete %s, and start the node again to join with a new ID", options.NodeID, options.DataDirectory)
	}
	return nil
}
