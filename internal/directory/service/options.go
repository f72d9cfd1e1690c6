package service

import (
	"log/slog"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
)

// Store gives access to the node's replica of the directory shard.
type Store interface {
	ServeSystem(request *pb.Request, respond store.Responder)
	ReadState(id identity.ShardID, span *keyspan.Span, done func(*shard.State, *pb.Error))
	GetRoute(id identity.ShardID) *pb.Route
	TransferLeader(id identity.ShardID, node identity.NodeID) *pb.Error
}

// Options configures a Service.
type Options struct {
	NodeID     identity.NodeID
	Recoveries recovery.History
	// RepairDelay is how long a node is unreachable before its replicas are rebuilt elsewhere.
	RepairDelay time.Duration
	// DisableBalancing turns off the moves that only improve balance.
	DisableBalancing bool
	MaxSettingBytes  int
	// MinClusterVersion replaces a lower cluster version in the first write.
	MinClusterVersion uint32
	// FanOut is the number of children of a node in the feed's tree, and MaxPageCost limits a page.
	FanOut, MaxPageCost int

	Loop     env.Loop
	Executor env.Executor
	Clock    *hlc.Clock
	Store    Store
	// Routes has the routes of the data shards.
	Routes *routing.Cache
	// AgentCatalog is the node's copy of the records. It is only read, for the founding records of an empty directory shard.
	AgentCatalog *catalog.Catalog
	Random       *rand.Rand
	Logger       *slog.Logger
	// Stats is shared by the node's successive services.
	Stats *Stats

	// GetSplitBytes returns the size above which a shard splits.
	GetSplitBytes func() uint64
	// GetSeed returns the location of the directory shard, and SendSeed sends one to node.
	GetSeed  func() *directorypb.Seed
	SendSeed func(node identity.NodeID, seed *directorypb.Seed)
	// PublishAddress gives the transport the address in a committed record.
	PublishAddress func(*directorypb.NodeRecord)
	// CheckAddress calls done with nil if node answers at address. If it is nil, no address is checked.
	CheckAddress func(node identity.NodeID, address string, done func(error))
	// CallAgent sends request once. The response is never nil.
	CallAgent func(node identity.NodeID, request *directorypb.AgentRequest, timeout time.Duration, done func(*directorypb.AgentResponse))
	// Restart stops the service and starts another.
	Restart func()
}

// Stats counts the work of a node's services.
type Stats struct {
	ServedReportCount, SentRecordCount, WriteCount, StartedMoveCount uint64
}
