// Package inspection serves the reads of versions, changes and usage, which run apart from gets and scans.
package inspection

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/limiter"
	"github.com/wilvane/tidemark/internal/shard"
)

// Replicas is the part of store.Store that an Inspector uses.
type Replicas interface {
	ReadState(identity.ShardID, *keyspan.Span, func(*shard.State, *pb.Error))
	WaitForTimestamp(identity.ShardID, keyspan.Span, hlc.Timestamp, func(*shard.Machine, *pb.Error))
}

// Options configures an Inspector.
type Options struct {
	NodeID   identity.NodeID
	Loop     env.Loop
	Executor env.Executor
	Replicas Replicas
	// CheckShard returns an error unless clients may read the versions of the shard.
	CheckShard func(identity.ShardID) *pb.Error
	// OnReadError reports a failed read of a machine's tables.
	OnReadError func(*shard.Machine, error)
}

// Inspector runs reads as env.TaskInspect, and bounds their number. It belongs to the node's event loop.
type Inspector struct {
	Options
	// usageEstimateCount and versionScans hold the numbers of those tasks on the executor.
	usageEstimateCount int
	versionScans       limiter.Limiter
}
