// Package feed streams the changes of a span. They are read from the replicas' write buffers and tables by
// timestamp, so a feed has no state on the shards, and neither delays writes nor retains garbage. See journal/watch.md.
//
//	consumer ◀── Feed, on any node ── one poll for the cursors of each node ──▶ that node's poller
//
// Everything here belongs to the node's loop, except for a readTask.
package feed

import (
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/feed/feedpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/store"
)

var pollMethod = rpc.NewMethod[feedpb.PollRequest, feedpb.PollResponse](104)

// Options configures a Service.
type Options struct {
	ClusterID identity.ClusterID
	// MaxBufferedBytes bounds the changes that wait for the node's consumers. The limits of a round and a poll follow from it.
	MaxBufferedBytes int

	Loop        env.Loop
	Executor    env.Executor
	Clock       *hlc.Clock
	Endpoint    *rpc.Endpoint
	Store       *store.Store
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	Access      *access.Gate
	Liveness    *liveness.Monitor
	Routes      *routing.Cache
	Random      *rand.Rand
}

// Stats describes the feeds that a node serves.
type Stats struct {
	ActiveCount, BufferedBytes int
	// SentBytes counts changes. EvictedCount counts the feeds that ended because their consumers were slow.
	SentBytes, EvictedCount uint64
	// Lag is the age of the oldest resolved timestamp of a feed without an end.
	Lag time.Duration
}

// Service is one node's part of the change feeds.
type Service struct {
	options Options
	feeds   []*Feed
	stats   Stats
	// reservedBytes is what the unanswered polls may return beyond the smallest page.
	reservedBytes             int
	nextEvictionTime          time.Duration
	recentClass, catchUpClass memoryClass
	// lastSequence orders the starts of feeds, and those of their waits for memory.
	lastSequence uint64
	// leaderSearches has the callbacks that wait for the leader of the shard that starts at each key.
	leaderSearches map[string][]func()
}

// New returns a service that answers its peers' polls. It schedules nothing while no feed runs.
func New(options Options) *Service {
	service := &Service{options: options, leaderSearches: map[string][]func(){}}
	service.recentClass.limitBytes, service.catchUpClass.limitBytes = options.MaxBufferedBytes, options.MaxBufferedBytes*3/4
	pollMethod.Handle(options.Endpoint, newPoller(&service.options).handlePoll)
	options.Liveness.Subscribe(service.handlePeerEvent)
	return service
}

// checkConnectivity fails on the smaller side of a partition. The node's heartbeats would keep its consumers from the other side.
func (service *Service) checkConnectivity() *pb.Error {
	if stats := service.options.Liveness.GetStats(); stats.IsIsolated() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node reaches only %d of its %d peers", stats.LiveCount, stats.WatchedCount)
	}
	return nil
}

func (service *Service) handlePeerEvent(_ identity.NodeID, event liveness.Event) {
	if event != liveness.EventDown || len(service.feeds) == 0 {
		return
	}
	if failure := service.checkConnectivity(); failure != nil {
		for _, feed := range slices.Clone(service.feeds) {
			feed.endWithFailure(failure)
		}
	}
}

// GetStats returns the current counters.
func (service *Service) GetStats() Stats {
	stats, now := service.stats, service.options.Clock.GetPhysicalTime()
	stats.ActiveCount = len(service.feeds)
	for _, feed := range service.feeds {
		if feed.resolved != 0 && feed.resolved < now && feed.until == hlc.MaxTimestamp {
			stats.Lag = max(stats.Lag, time.Duration(now-feed.resolved))
		}
	}
	return stats
}

func (service *Service) findShardStart(key []byte) string {
	return string(service.options.Routes.FindSegment(key).Span.Start)
}

// findLeader calls done after a backoff and a search for the leader of key, which the cursors of one shard share.
func (service *Service) findLeader(key []byte, done func()) {
	options := &service.options
	start := service.findShardStart(key)
	service.leaderSearches[start] = append(service.leaderSearches[start], done)
	if len(service.leaderSearches[start]) > 1 {
		return
	}
	options.Loop.Schedule(roundInterval, func() {
		options.Coordinator.FindLeader(key, func() {
			callbacks := service.leaderSearches[start]
			delete(service.leaderSearches, start)
			for _, callback := range callbacks {
				callback()
			}
		})
	})
}

// selectNode returns the leader, which applies changes first, or else a random reachable voter, or zero.
func (service *Service) selectNode(route *pb.Route) identity.NodeID {
	router := service.options.Coordinator.GetRouter()
	if leader := identity.NodeID(route.GetLeaderNodeId()); leader != 0 && router.IsReachable(leader) {
		return leader
	}
	replicas := route.GetShard().GetReplicas()
	for _, index := range service.options.Random.Perm(len(replicas)) {
		if member := replicas[index]; member.IsVoter() && router.IsReachable(member.GetNode()) {
			return member.GetNode()
		}
	}
	return 0
}

// getAge returns how far timestamp is behind the cluster's clock. It serves only to schedule work.
func (options *Options) getAge(timestamp hlc.Timestamp) time.Duration {
	now := options.Clock.GetPhysicalTime()
	if options.Clock.HasReference() {
		now = options.Clock.GetReferenceTime()
	}
	return time.Duration(now - min(now, timestamp))
}

// getLowestTimestamp returns hlc.MaxTimestamp if there is no cursor.
func getLowestTimestamp(cursors []*feedpb.Cursor) hlc.Timestamp {
	lowest := hlc.MaxTimestamp
	for _, cursor := range cursors {
		lowest = min(lowest, hlc.Timestamp(cursor.Timestamp))
	}
	return lowest
}
