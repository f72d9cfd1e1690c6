package balancer

import (
	"log/slog"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/store/requestsample"
)

// Store is the node's set of replicas.
type Store interface {
	ListReplicas() []store.ReplicaInfo
	GetRequestSampler(id identity.ShardID) *requestsample.Sampler
	GetWeightedRequestCount(id identity.ShardID) uint64
	FindSplitKey(id identity.ShardID, done func(key []byte))
	GetLoadSplitKey(id identity.ShardID) []byte
	FindReplica(id identity.ShardID) *replica.Replica
	DescribeReplica(id identity.ShardID) store.ReplicaInfo
	SplitWithBoundary(id identity.ShardID, keys [][]byte, childIDs []identity.ShardID, boundary *shardpb.Boundary, done func(*pb.Error))
	PrepareToLead(ids []identity.ShardID, done func())
	TransferLeader(id identity.ShardID, node identity.NodeID) *pb.Error
}

// Options configures a Balancer.
type Options struct {
	NodeID identity.NodeID
	// Capacity is the node's rate of work, in the same unit on all nodes.
	Capacity float64
	// SplitBytes is the size above which a shard splits, or zero for a limit that follows the disks.
	SplitBytes uint64
	// DisableBalancing turns off transfers, and the splits that only improve balance.
	DisableBalancing bool
	DisableMerges    bool
	// BusyRequestRate is the node's rate as a leader below which no shard splits by load.
	BusyRequestRate float64

	Clock    env.Loop
	Liveness *liveness.Monitor
	Store    Store
	Merger   Merger
	Random   *rand.Rand
	Logger   *slog.Logger

	GetPhysicalTime   func() hlc.Timestamp
	GetClusterVersion func() uint32
	// CallService sends request to the directory's service, with retries. The response is never nil.
	CallService func(request *directorypb.ServiceRequest, done func(*directorypb.ServiceResponse))
	// CallAgent sends request once. The response is never nil.
	CallAgent func(node identity.NodeID, request *directorypb.AgentRequest, timeout time.Duration, done func(*directorypb.AgentResponse))
	// IsDedicatedLeader reports whether the node should lead no data shard.
	IsDedicatedLeader func() bool
	// GetDiskFault returns why the node cannot log entries, or nothing.
	GetDiskFault func() string
	GetLayout    func() placement.Layout
}

// Stats counts the completed splits and the started leadership transfers.
type Stats struct {
	SplitCount, TransferCount uint64
}
