// Package limit refuses a purge that overlaps too many shards or removes too many bytes.
package limit

import (
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// Options configures a Checker.
type Options struct {
	NodeID      identity.NodeID
	Loop        env.Loop
	Executor    env.Executor
	Endpoint    *rpc.Endpoint
	Store       *store.Store
	Coordinator *coordinator.Coordinator
	Routes      *routing.Cache
	// GetConfiguredLimits returns the limits in the node's copy of the directory.
	GetConfiguredLimits func() *shardpb.PurgeLimits
}

// Stats counts the purges that needed an estimate of their size, and those that exceeded a limit.
type Stats struct {
	MeasuredCount, RefusedCount uint64
}

// Checker checks the purges that its node receives, and measures the node's replicas for other nodes. It belongs to the node's loop.
type Checker struct {
	options Options
	// loggedLimits are the newest that the node has read from a shard, or nil.
	loggedLimits *shardpb.PurgeLimits
	stats        Stats
}

// NewChecker returns a checker that serves options.Endpoint. It is called before the loop runs.
func NewChecker(options Options) *Checker {
	checker := &Checker{options: options}
	measureMethod.Handle(options.Endpoint, checker.handleMeasure)
	return checker
}

// GetStats returns the current counters.
func (checker *Checker) GetStats() Stats { return checker.stats }
