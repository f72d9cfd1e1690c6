package client

import (
	"maps"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/routing"
)

// Two retries of a search are minSearchBackoff plus a searchBackoffDivisor-th of its age apart, and at most maxSearchBackoff.
const (
	minSearchBackoff, maxSearchBackoff = 5 * time.Millisecond, routing.StallTimeout
	searchBackoffDivisor               = 16
	// searchSpacing, times the number of searches, is a further lower bound. After a power loss of all nodes, the retries
	// for thousands of shards would otherwise saturate the nodes that have their elections to hold.
	searchSpacing = 300 * time.Microsecond
)

// leaderSearch lets one call at a time retry on a shard without a leader. The route that it finds releases the others.
type leaderSearch struct {
	// sentCall is in flight, or nil. The next retry follows at nextTime in either case.
	sentCall            *call
	startTime, nextTime time.Duration
	// hasLeader is set from a successful retry, which returns no route, until the next failure.
	hasLeader bool
	// asksFollower alternates. The hinted leader may serve again, or be deposed and never learn of its successor.
	asksFollower bool
}

// leaderSearches is indexed by shard ID.
type leaderSearches map[uint64]*leaderSearch

// isLeaderless reports whether the last attempt of delayed failed for lack of a leader.
func isLeaderless(delayed *call) bool {
	route := delayed.retry.GetRoute()
	return route != nil && (route.LeaderNodeId == 0 || delayed.retry.GetLastFailure().GetCode() == pb.ErrorCode_ERROR_CODE_NOT_LEADER)
}

// reserveRetry returns now if delayed must be dispatched, and otherwise the time of the next retry.
func (searches leaderSearches) reserveRetry(delayed *call, now time.Duration) time.Duration {
	shardID := delayed.retry.GetRoute().GetShard().GetId()
	search := searches[shardID]
	if search == nil {
		search = &leaderSearch{startTime: now}
		searches[shardID] = search
	} else if now < search.nextTime && !search.hasLeader {
		return search.nextTime
	}
	search.sentCall, search.nextTime = delayed, now+routing.StallTimeout
	delayed.retry.SetRotation(rand.Uint32()) // Calls with equally many attempts would all ask the same voter.
	if search.asksFollower = !search.asksFollower && !search.hasLeader; search.asksFollower {
		delayed.retry.PreferFollower()
	}
	return now
}

// recordFailures starts the backoff of each search whose call is in failedCalls, and forgets the unused searches.
func (searches leaderSearches) recordFailures(failedCalls []*call, now time.Duration) {
	maps.DeleteFunc(searches, func(_ uint64, search *leaderSearch) bool { return now-search.nextTime > routing.MaxBackoff })
	for _, failed := range failedCalls {
		search := searches[failed.retry.GetRoute().GetShard().GetId()]
		if search != nil && (search.sentCall == failed || search.hasLeader && isLeaderless(failed)) {
			backoff := min(minSearchBackoff+(now-search.startTime)/searchBackoffDivisor, maxSearchBackoff)
			backoff = max(backoff, time.Duration(len(searches))*searchSpacing)
			search.sentCall, search.hasLeader, search.nextTime = nil, false, now+routing.AddJitter(backoff, rand.Float64())
		}
	}
}

// recordRecovery follows a successful retry under route.
func (searches leaderSearches) recordRecovery(route *pb.Route) {
	if search := searches[route.GetShard().GetId()]; search != nil {
		search.hasLeader = true
	}
}

// isAskingFollower reports whether reserveRetry has sent delayed to a follower.
func (searches leaderSearches) isAskingFollower(delayed *call) bool {
	search := searches[delayed.retry.GetRoute().GetShard().GetId()]
	return search != nil && search.sentCall == delayed && search.asksFollower
}
