package simulation

import (
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/node"
)

const (
	// sealSeedDivisor selects the seeds that have seals. The others keep their share of committed puts.
	sealSeedDivisor = 4
	// callsPerSeal is the mean number of other calls between two seals.
	callsPerSeal = 12
	// sealAttemptCount is the number of attempts of a call that changes a seal.
	sealAttemptCount = 4
)

// sealCall describes a call that changes a seal.
type sealCall struct {
	span *pb.Span
	// name is empty to let the node choose one, or to remove all seals.
	name           string
	isRemoval      bool
	attemptTimeout time.Duration
}

func (cluster *cluster) changeSeal(span *pb.Span, isRemoval bool, attemptTimeout time.Duration, done func(*pb.Error)) {
	cluster.runSealCall(sealCall{span: span, isRemoval: isRemoval, attemptTimeout: attemptTimeout}, done)
}

// requestSealFence calls done with a fence of span, unless the node that it asks fails.
func (cluster *cluster) requestSealFence(span *pb.Span, done func(*pb.Fence)) {
	cluster.callAnyNode(func(gateway *node.Node) {
		gateway.Purges.Seals.IssueSealFence([]*pb.Span{span}, func(fence *pb.Fence, failure *pb.Error) {
			if cluster.countOutcome("seal fence", failure); failure == nil {
				cluster.world.Schedule(time.Microsecond, func() { done(fence) })
			}
		})
	}, func(*pb.Error) {})
}

// runSealCall makes and records one call. As in the clients, an attempt that takes longer than attemptTimeout is repeated
// under the same ID and fence, and may continue after the call has ended.
func (cluster *cluster) runSealCall(call sealCall, done func(*pb.Error)) {
	record := &checker.SealChange{StartTime: cluster.getTime(), Span: convertSpan(call.span), IsRemoval: call.isRemoval, Name: call.name}
	cluster.history.sealChanges = append(cluster.history.sealChanges, record)
	id, isDone, attemptTimeout := cluster.newSealRequest(call.span).Id, false, call.attemptTimeout
	var fence *pb.Fence
	finish := func(response *pb.SealResponse, failure *pb.Error) {
		if !isDone {
			isDone, record.HasFence = true, true
			record.EndTime, record.IsAcknowledged, record.Timestamp = cluster.getTime(), failure == nil, response.GetTimestamp()
			cluster.printEvent("seal change %+v: %v", *record, failure)
			cluster.countOutcome("seal change", failure)
			done(failure)
		}
	}
	sendAttempt := func(sentFence *pb.Fence) {
		if isDone {
			return
		}
		fence = sentFence
		request := &pb.SealRequest{Span: call.span, Id: id, Fence: sentFence, Name: call.name, RemovesAll: call.isRemoval && call.name == ""}
		cluster.callAnyNode(func(gateway *node.Node) {
			gateway.Purges.Seals.ChangeSeal("", request, call.isRemoval, func(response *pb.SealResponse, failure *pb.Error) {
				if cluster.countOutcome("seal attempt", failure); failure == nil {
					cluster.world.Schedule(time.Microsecond, func() { finish(response, nil) })
				} else if failure.Code == pb.ErrorCode_ERROR_CODE_STALE_FENCE {
					fence = nil
				}
			})
		}, func(*pb.Error) {})
	}
	for index := range time.Duration(sealAttemptCount) {
		cluster.world.Schedule(index*attemptTimeout, func() {
			if !isDone && fence == nil {
				cluster.requestSealFence(call.span, sendAttempt)
			} else {
				sendAttempt(fence)
			}
		})
	}
	cluster.world.Schedule(sealAttemptCount*attemptTimeout, func() {
		finish(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no attempt has succeeded"))
	})
}

func (cluster *cluster) newSealRequest(span *pb.Span) *pb.SealRequest {
	now := hlc.FromTime(cluster.world.GetWallTime())
	return &pb.SealRequest{Span: span, Id: &pb.RequestId{ClientId: cluster.random.Uint64() | 1, Sequence: 1, Timestamp: uint64(now)}}
}

// scheduleSeals seals random spans, with or without a purge, and soon unseals most of them.
func (cluster *cluster) scheduleSeals() {
	cluster.world.Schedule(drawInterval(cluster.random, callsPerSeal*cluster.callInterval), func() {
		if !cluster.isFaultPhase() {
			return
		}
		cluster.scheduleSeals()
		span, attemptTimeout := cluster.drawSpan(), drawDuration(cluster.random, 20*time.Millisecond, time.Second)
		call := sealCall{span: span, name: drawElement(cluster.random, "", "first", "second"), attemptTimeout: attemptTimeout}
		scheduleRemoval := func(*pb.Error) {
			cluster.world.Schedule(time.Nanosecond+drawInterval(cluster.random, callsPerSeal*cluster.callInterval), func() {
				if cluster.isFaultPhase() {
					call.span, call.isRemoval = drawElement(cluster.random, span, span, cluster.drawSpan()), true
					call.name = drawElement(cluster.random, call.name, call.name, "")
					cluster.runSealCall(call, func(*pb.Error) {})
				}
			})
		}
		if cluster.random.IntN(2) == 0 || cluster.history.activeCount >= maxActiveCount {
			cluster.runSealCall(call, scheduleRemoval)
			return
		}
		cluster.requestSealFence(span, func(fence *pb.Fence) {
			if cluster.isFaultPhase() {
				call.name = cluster.runSealedPurge(span, fence, scheduleRemoval)
			}
		})
	})
}

// runSealedPurge makes and records a purge with a seal, and returns its name, which may be empty.
func (cluster *cluster) runSealedPurge(span *pb.Span, fence *pb.Fence, done func(*pb.Error)) string {
	recordIndex := len(cluster.history.writes)
	write := newSealedPurge(drawElement(cluster.random, "", fmt.Sprint("offboarding ", recordIndex)), span)
	write.Purge.Fence = fence
	drawElement(cluster.random, cluster.clients...).runWrite(write, cutoffFromClient, func(failure *pb.Error) {
		cluster.history.writes[recordIndex].HasFence = true
		done(failure)
	})
	return write.Purge.Name
}

func newSealedPurge(name string, spans ...*pb.Span) *pb.WriteRequest {
	return &pb.WriteRequest{RangeDeletes: spans, Purge: &pb.PurgeOptions{Name: name, Seal: true}}
}

// checkFinalSeals puts every key, so that the checker judges the seals that the faults have left.
func (cluster *cluster) checkFinalSeals() {
	client, remainingCount := cluster.newClient(false, progressTimeout), cluster.keyCount
	for index := range cluster.keyCount {
		put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(index), Value: cluster.drawValue()}}}
		client.runWrite(put, cutoffFromClient, func(*pb.Error) { remainingCount-- })
	}
	cluster.runUntil(func() bool { return remainingCount == 0 }, 2*progressTimeout)
}
