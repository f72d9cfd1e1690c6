package simulation

import (
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

// finalHoldName is the hold under which checkReplicas reads.
const finalHoldName = "final"

// holdCall is one call of CreateHold.
type holdCall struct {
	name    string
	process *simenv.Process
	isDone  bool
	// hold is set once the call is acknowledged.
	hold *pb.Hold
	// endTime is the earliest time at which the hold's duration may have elapsed, or zero for never.
	endTime    time.Duration
	isReleased bool
}

// isHoldInForce reports whether call's hold must still exist. It may expire only once its duration has elapsed and
// some wall clock has reached the expiration that it states.
func (cluster *cluster) isHoldInForce(call *holdCall) bool {
	maxWallTime := hlc.FromTime(cluster.world.GetWallTime().Add(cluster.observed.maxClockOffset))
	return call.hold != nil && !call.isReleased &&
		(call.endTime == 0 || cluster.getTime() < call.endTime || maxWallTime < hlc.Timestamp(call.hold.ExpirationTimestamp))
}

// callAnyNode starts a call on a random running node, and returns its process. It calls fail if no node
// runs, and when that process is killed, even after the call has ended.
func (cluster *cluster) callAnyNode(start func(*node.Node), fail func(*pb.Error)) *simenv.Process {
	running := cluster.listRunning()
	if len(running) == 0 {
		fail(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no node runs"))
		return nil
	}
	gateway := drawElement(cluster.random, running...)
	target := gateway.node
	gateway.onStop = append(gateway.onStop, func() { fail(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node has stopped")) })
	gateway.process.Post(func() { start(target) })
	return gateway.process
}

func (cluster *cluster) createHold(name string, span keyspan.Span, duration time.Duration, done func(*pb.Error)) {
	cluster.sendHold(&pb.CreateHoldRequest{Name: name, Span: pb.NewSpan(span), DurationSeconds: uint32(duration / time.Second)}, done)
}

func (cluster *cluster) sendHold(request *pb.CreateHoldRequest, done func(*pb.Error)) {
	call := &holdCall{name: request.Name}
	if request.DurationSeconds != 0 {
		call.endTime = cluster.getTime() + time.Duration(request.DurationSeconds)*time.Second
		if cluster.clockRate > 1 { // The countdown is too fast, so one node's wall clock sets the expiration and another's passes it.
			call.endTime -= 2*cluster.clockSkew + cluster.clockResolution
		}
	}
	cluster.observed.holds = append(cluster.observed.holds, call)
	finish := func(hold *pb.Hold, failure *pb.Error) {
		if call.isDone {
			return
		}
		cluster.printEvent("hold %v: %v, %v", request, hold, failure)
		cluster.countOutcome("hold", failure)
		call.isDone, call.hold = true, hold
		done(failure)
	}
	call.process = cluster.callAnyNode(func(gateway *node.Node) { gateway.Purges.Holds.CreateHold(request, hold.Owner{}, finish) },
		func(failure *pb.Error) { finish(nil, failure) })
}

func (cluster *cluster) releaseHold(name string, done func(*pb.Error)) {
	for _, call := range cluster.observed.holds {
		if call.name == name {
			call.isReleased = true
		}
	}
	var once sync.Once
	finish := func(failure *pb.Error) { once.Do(func() { done(failure) }) }
	cluster.callAnyNode(func(gateway *node.Node) {
		gateway.Purges.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: name}, "", func(*pb.Hold) *pb.Error { return nil },
			func(_ *pb.Hold, failure *pb.Error) { finish(failure) })
	}, finish)
}

// scheduleHolds creates up to two holds during the faults, and releases some of them.
func (cluster *cluster) scheduleHolds() {
	for index := range drawElement(cluster.random, 0, 0, 1, 2) {
		request := &pb.CreateHoldRequest{
			Name: fmt.Sprint("hold ", index), Span: cluster.drawSpan(), DurationSeconds: drawElement[uint32](cluster.random, 0, 0, 1, 3, 60),
		}
		// If the wall clocks are wrong too, nothing tells a node how much time has passed.
		if slices.Contains(cluster.faults, FaultClockStep) || slices.Contains(cluster.faults, FaultClockJump) {
			request.DurationSeconds = 0
		}
		scheduleRelease := func(*pb.Error) {
			cluster.world.Schedule(drawInterval(cluster.random, 2*cluster.loadDuration), func() {
				if cluster.isFaultPhase() {
					cluster.releaseHold(request.Name, func(*pb.Error) {})
				}
			})
		}
		cluster.world.Schedule(drawDuration(cluster.random, time.Millisecond, cluster.loadDuration), func() {
			if cluster.random.IntN(2) == 0 {
				request.Timestamp = cluster.drawTimestamp()
			}
			if cluster.isFaultPhase() {
				cluster.sendHold(request, scheduleRelease)
			}
		})
	}
}

// releaseHolds releases every hold, once no call can create it any more.
func (cluster *cluster) releaseHolds() {
	cluster.checkHolds()
	for _, call := range cluster.observed.holds {
		cluster.requireSuccess("the release of "+call.name, func(done func(*pb.Error)) {
			if !call.isDone && call.process.IsAlive() {
				done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "its creation has not returned"))
			} else {
				cluster.releaseHold(call.name, done)
			}
		})
	}
}

// checkHolds checks that no replica's GC threshold has passed a hold that is in force.
func (cluster *cluster) checkHolds() {
	for _, call := range cluster.observed.holds {
		if !cluster.isHoldInForce(call) {
			continue
		}
		for _, machine := range cluster.listRunning() {
			for _, info := range machine.node.Store.ListReplicas() {
				if info.Descriptor.GetShardID().IsSystem() || !info.Descriptor.GetKeySpan().Overlaps(call.hold.Span.GetKeySpan()) {
					continue
				}
				cluster.counts["checked: held replicas"]++
				if info.GCThreshold > hlc.Timestamp(call.hold.Timestamp) {
					cluster.reportFailure("shard %d on node %d has GC threshold %d, above the hold %v",
						info.Descriptor.Id, machine.id, info.GCThreshold, call.hold)
				}
			}
		}
	}
}
