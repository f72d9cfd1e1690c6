package routing

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// AttemptTimeout is the age at which a first attempt is repeated although no better path is known.
	AttemptTimeout      = 3 * time.Second
	maxTimeoutDoublings = 3
	// A backoff is minBackoff plus the time waited so far, divided by backoffDivisor. It therefore adds little to an
	// outage of any length, and the attempts grow with the logarithm of that length. An overload doubles it instead.
	minBackoff     = 5 * time.Millisecond
	backoffDivisor = 8
	// MaxBackoff limits every backoff.
	MaxBackoff = 500 * time.Millisecond
)

// Retry is the retry state of one request. The zero value is ready for the first attempt.
type Retry struct {
	route       *pb.Route
	lastFailure *pb.Error
	node        identity.NodeID
	rotation    uint32
	// waitTime is the sum of the backoffs, without jitter.
	waitTime      time.Duration
	doublingCount uint8
	// mayHaveApplied is set once an attempt of a write has an unknown outcome.
	mayHaveApplied bool
	// hasSkippedLeader is set while the last attempt is one that SelectSessionNode has sent to a follower.
	hasSkippedLeader bool
}

// SelectNode returns the node for the next attempt: the hinted leader, unless it is unavailable or
// has just failed under the same route, and otherwise each available voter in turn, but not one that
// has just given no response if there is another. It returns zero if route is nil or no voter is available.
func (retry *Retry) SelectNode(route *pb.Route, isAvailable func(identity.NodeID) bool) identity.NodeID {
	leader := identity.NodeID(route.GetLeaderNodeId())
	hasLeaderFailed := route == retry.route && leader == retry.node && IsRouteFailure(retry.lastFailure)
	var silentNode identity.NodeID
	if retry.lastFailure.GetCode() == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		silentNode = retry.node
	}
	retry.route, retry.node, retry.hasSkippedLeader = route, 0, false
	isLeaderAvailable := leader != 0 && isAvailable(leader)
	if isLeaderAvailable {
		retry.node = leader
		if !hasLeaderFailed {
			return leader
		}
	}
	replicas := route.GetShard().GetReplicas()
	for range replicas {
		replica := replicas[int(retry.rotation)%len(replicas)]
		retry.rotation++
		if replica.IsVoter() && replica.GetNode() != leader && isAvailable(replica.GetNode()) {
			if retry.node = replica.GetNode(); retry.node != silentNode {
				break
			}
		}
	}
	return retry.node
}

// PreferLeader lets the next attempt go to the hinted leader, even if the last one failed there.
func (retry *Retry) PreferLeader() { retry.node = 0 }

// PreferFollower lets the next attempt after a route failure go to another voter, unless the route has changed.
func (retry *Retry) PreferFollower() { retry.node = identity.NodeID(retry.route.GetLeaderNodeId()) }

// SetRotation selects the voter that SelectNode tries next, modulo the number of replicas.
func (retry *Retry) SetRotation(rotation uint32) { retry.rotation = rotation }

// GetRoute returns the route of the last attempt.
func (retry *Retry) GetRoute() *pb.Route { return retry.route }

// GetLastFailure returns the failure of the last failed attempt, or nil.
func (retry *Retry) GetLastFailure() *pb.Error { return retry.lastFailure }

// RecordFailure records a failed attempt, and reports whether the same request may succeed later.
func (retry *Retry) RecordFailure(failure *pb.Error) (isRetryable bool) {
	retry.lastFailure = failure
	switch failure.Code {
	case pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		retry.mayHaveApplied, retry.doublingCount = true, min(retry.doublingCount+1, maxTimeoutDoublings)
	case pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, pb.ErrorCode_ERROR_CODE_SEALED, pb.ErrorCode_ERROR_CODE_ABORTED,
		pb.ErrorCode_ERROR_CODE_STALE_FENCE, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:
		// The home shard records these results under the request ID, so they hold for every attempt.
		retry.mayHaveApplied = false
	case pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.ErrorCode_ERROR_CODE_CONFLICT:
		return true
	default:
	}
	return IsRouteFailure(failure)
}

// GetRequiredIDTimestamp returns the timestamp that a new ID needs, if the last attempt was refused for a lower one and no
// attempt can have been applied. Otherwise it returns zero.
func (retry *Retry) GetRequiredIDTimestamp() uint64 {
	if retry.mayHaveApplied || retry.lastFailure.GetCode() != pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED {
		return 0
	}
	return retry.lastFailure.Timestamp
}

// GetBackoff returns the delay before the next attempt, given the request's current route and a
// random jitter in [0, 1). A newer route is tried at once, and so is a skipped leader.
func (retry *Retry) GetBackoff(route *pb.Route, jitter float64) time.Duration {
	if (route != retry.route || retry.hasSkippedLeader) && IsRouteFailure(retry.lastFailure) {
		return 0
	}
	backoff := getBackoff(retry.waitTime)
	if retry.lastFailure.GetCode() == pb.ErrorCode_ERROR_CODE_OVERLOADED {
		backoff = min(2*minBackoff+retry.waitTime, MaxBackoff)
	}
	retry.waitTime += backoff
	return AddJitter(backoff, jitter)
}

func getBackoff(waitTime time.Duration) time.Duration {
	return min(minBackoff+waitTime/backoffDivisor, MaxBackoff)
}

// AddJitter returns between half and all of backoff, given a random jitter in [0, 1).
func AddJitter(backoff time.Duration, jitter float64) time.Duration {
	return backoff/2 + time.Duration(jitter*float64(backoff/2))
}

// GetAttemptTimeout returns AttemptTimeout, doubled for each attempt that got no response.
func (retry *Retry) GetAttemptTimeout() time.Duration { return AttemptTimeout << retry.doublingCount }

// GetFinalError returns what the caller learns once retries end with the last recorded failure.
// A write fails as not applied only if that holds for every attempt.
func (retry *Retry) GetFinalError(isWrite bool) *pb.Error {
	failure := retry.lastFailure
	switch {
	case isWrite && retry.mayHaveApplied:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the write may have been applied: %s", failure.Message)
	case IsRouteFailure(failure) || failure.Code == pb.ErrorCode_ERROR_CODE_CONFLICT:
		return &pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: failure.Message}
	}
	return failure
}

// GetTransferTime returns what a timeout adds for a write of byteCount bytes. Without it, a large
// write on a slow network or disk would be repeated before it can finish, and never succeed.
func GetTransferTime(byteCount int) time.Duration {
	const minBytesPerSecond = 1 << 20
	return time.Duration(byteCount) * time.Second / minBytesPerSecond
}

// IsRouteFailure reports whether another node may succeed where an attempt failed.
func IsRouteFailure(failure *pb.Error) bool {
	switch failure.GetCode() {
	case pb.ErrorCode_ERROR_CODE_NOT_LEADER, pb.ErrorCode_ERROR_CODE_WRONG_SHARD,
		pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		return true
	default:
		return false
	}
}

// NewTransportError describes an attempt that got no response.
func NewTransportError(node identity.NodeID, cause error, mayBeDelivered bool) *pb.Error {
	code := pb.ErrorCode_ERROR_CODE_UNAVAILABLE
	if mayBeDelivered {
		code = pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	}
	return pb.NewError(code, "no response from node %d: %v", node, cause)
}

// NewNoNodeError describes an attempt for which SelectNode returned zero.
func NewNoNodeError(route *pb.Route) *pb.Error {
	if route == nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no route to the key's shard is known")
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no replica of shard %d is reachable", route.Shard.Id)
}
