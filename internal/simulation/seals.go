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

// changeSeal makes and records one call. As in the clients, an attempt that takes longer than attemptTimeout is repeated
// under the same ID, and may continue after the call has ended.
func (cluster *cluster) changeSeal(span *pb.Span, isRemoval bool, attemptTimeout time.Duration, done func(*pb.Error)) {
	record := &checker.SealChange{StartTime: cluster.getTime(), Span: convertSpan(span), IsRemoval: isRemoval}
	cluster.history.sealChanges = append(cluster.history.sealChanges, record)
	request, isDone := cluster.newSealRequest(span), false
	finish := func(response *pb.SealResponse, failure *pb.Error) {
		if !isDone {
			isDone = true
			record.EndTime, record.IsAcknowledged, record.Timestamp = cluster.getTime(), failure == nil, response.GetTimestamp()
			cluster.printEvent("seal change %+v: %v", *record, failure)
			cluster.countOutcome("seal change", failure)
			done(failure)
		}
	}
	sendAttempt := func(gateway *node.Node) {
		gateway.Purges.ChangeSeal("", request, isRemoval, func(response *pb.SealResponse, failure *pb.Error) {
			if failure == nil {
				cluster.world.Schedule(time.Microsecond, func() { finish(response, nil) })
			}
		})
	}
	for index := range time.Duration(sealAttemptCount) {
		cluster.world.Schedule(index*attemptTimeout, func() {
			if !isDone {
				cluster.callAnyNode(sendAttempt, func(*pb.Error) {})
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
		scheduleRemoval := func(*pb.Error) {
			cluster.world.Schedule(time.Nanosecond+drawInterval(cluster.random, callsPerSeal*cluster.callInterval), func() {
				if cluster.isFaultPhase() {
					cluster.changeSeal(drawElement(cluster.random, span, span, cluster.drawSpan()), true, attemptTimeout, func(*pb.Error) {})
				}
			})
		}
		if cluster.random.IntN(2) == 0 || cluster.history.activeCount >= maxActiveCount {
			cluster.changeSeal(span, false, attemptTimeout, scheduleRemoval)
			return
		}
		write := newSealedPurge(drawElement(cluster.random, "", fmt.Sprint("offboarding ", len(cluster.history.writes))), span)
		drawElement(cluster.random, cluster.clients...).runWrite(write, cutoffFromClient, scheduleRemoval)
	})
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
