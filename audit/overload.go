package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// burstWriteCount exceeds the unanswered requests that a node of 128 MiB accepts.
	burstWriteCount = 12_000
	burstBatchSize  = 500
)

// retryableCodes are the errors that a valid write may get from an overloaded cluster. None was applied.
var retryableCodes = []pb.ErrorCode{
	pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_CONFLICT, pb.ErrorCode_ERROR_CODE_ABORTED,
	pb.ErrorCode_ERROR_CODE_NOT_LEADER, pb.ErrorCode_ERROR_CODE_WRONG_SHARD,
}

// overloadNodes sends a burst to the busiest leader and to another node, and pauses three more nodes for its first second.
// Requests then wait in every queue, and some expire there.
func (run *auditRun) overloadNodes(nodes []*node) {
	leader := findBusiestLeader(nodes)
	others := slices.DeleteFunc(nodes, func(other *node) bool { return other == leader })
	var bursts sync.WaitGroup
	for _, target := range []*node{leader, others[0]} {
		bursts.Go(func() { run.recordBurst(target) })
	}
	pauseNodesFor(time.Second, others[1:4]...)
	bursts.Wait()
}

// recordBurst makes one attempt of each write, and ignores the node's credit. Each has a marker row, which reveals its outcome.
func (run *auditRun) recordBurst(target *node) {
	writes, requests := make([]*writeRecord, burstWriteCount), make([]*pb.Request, burstWriteCount)
	for index := range writes {
		write := &writeRecord{id: run.lastWriteID.Add(1), startTime: run.record.getTime()}
		write.markerKey = fmt.Sprintf("t%02d/o%d", rand.IntN(tenantCount), write.id)
		write.puts = []string{write.markerKey, makeKey(rand.IntN(tenantCount), rand.IntN(keysPerTenant))}[:1+index%8/7]
		writes[index] = write
		requests[index] = &pb.Request{
			Tag: uint64(index), Write: makeWriteRequest(write, newRequestID()), Direct: index%5 == 0, TimeoutMilliseconds: []uint32{0, 20, 500}[index%3],
		}
	}
	defer func() {
		for _, write := range writes {
			run.record.addWrite(write)
		}
	}()
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	stream, err := pb.NewKeyValueClient(target.connection).Stream(ctx)
	go func() {
		for batch := range slices.Chunk(requests, burstBatchSize) {
			if stream == nil || stream.Send(&pb.RequestBatch{Requests: batch}) != nil {
				return // Recv returns the stream's error.
			}
		}
	}()
	for answerCount := 0; err == nil && answerCount < len(writes); {
		var batch *pb.ResponseBatch
		batch, err = stream.Recv()
		for _, response := range batch.GetResponses() {
			answerCount++
			run.recordBurstAnswer(writes[response.Tag], response)
		}
	}
	// A node may close the stream of a reader that a busy machine has starved, but must not leave it open without answers.
	run.checkPromise(promiseOverload, ctx.Err() == nil, "node %d did not answer all writes of a burst within %v", target.id.Load(), callTimeout)
}

func (run *auditRun) recordBurstAnswer(write *writeRecord, response *pb.Response) {
	write.endTime = run.record.getTime()
	code := response.Error.GetCode()
	switch {
	case response.Error == nil:
		write.writeResult = writeResult{outcome: outcomeAcknowledged, commit: response.Write.CommitTimestamp}
		run.countEvents("burst writes: acknowledged", 1)
		return
	case code != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		write.writeResult = writeResult{outcome: outcomeRefused, refusalCode: code}
	}
	run.countEvents(getBurstEvent(code), 1)
}

func getBurstEvent(code pb.ErrorCode) string { return "burst writes: " + code.String() }

// checkBursts requires that a refusal is retryable, and that no read returned a row of the refused write.
func (checker checker) checkBursts() {
	isReturned := map[uint64]bool{}
	for _, read := range checker.record.reads {
		for _, returned := range read.rows {
			isReturned[returned.writeID] = true
		}
	}
	for _, write := range checker.record.writes {
		if write.outcome == outcomeRefused {
			checker.checkPromise(promiseOverload, slices.Contains(retryableCodes, write.refusalCode) && !isReturned[write.id],
				"write %d was refused with %v; a read returned its row: %t", write.id, write.refusalCode, isReturned[write.id])
		}
	}
}
