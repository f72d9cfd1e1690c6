package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// recordSeal purges and seals two new spans while two writers put their keys. It then unseals them, and puts them again.
func (run *auditRun) recordSeal() {
	purge := &writeRecord{hasSeal: true, hasDefaultCutoff: true}
	var keys []string
	for range 2 {
		prefix := fmt.Sprintf("t%02d/s%d", rand.IntN(tenantCount), run.lastWriteID.Add(1))
		keys, purge.rangeDeletes = append(keys, prefix+"/row"), append(purge.rangeDeletes, span{prefix + "/", prefix + "0"})
	}
	var writers sync.WaitGroup
	ctx, stopWriters := context.WithCancel(context.Background())
	for _, key := range keys {
		startRepeating(ctx, &writers, 10*time.Millisecond, func() {
			// A refused batch must not apply its put of the unsealed key either.
			run.runToEnd(&writeRecord{puts: []string{key, makeKey(rand.IntN(tenantCount), rand.IntN(keysPerTenant))}[:1+rand.IntN(2)]})
		})
	}
	sleepUpTo(500 * time.Millisecond)
	run.runToEnd(purge)
	sleepUpTo(3 * time.Second)
	for _, sealed := range purge.rangeDeletes {
		_, _ = run.runRead(readRecord{span: sealed}, 1)
	}
	stopWriters()
	writers.Wait()
	purge.unsealStartTime = run.record.getTime()
	for _, sealed := range convertSpans(purge.rangeDeletes...) {
		request := &pb.SealRequest{Span: sealed, RemovesAll: true, Id: newRequestID(), Fence: run.fetchSealFence(sealed)}
		err := run.retryUntilSuccess(callTimeout, func() error {
			ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
			defer cancel()
			_, err := pb.NewPurgesClient(run.pickNode().connection).RemoveSeal(ctx, request)
			return err
		})
		run.checkPromise(promiseRecovery, err == nil, "remove the seal of %v: %v", sealed, err)
	}
	purge.unsealEndTime = run.record.getTime()
	run.runToEnd(&writeRecord{puts: keys})
}

// fetchSealFence follows "Fences" in docs/api.md. Each span has one change at a time, so the fence never becomes stale.
func (run *auditRun) fetchSealFence(spans ...*pb.Span) (fence *pb.Fence) {
	err := run.retryUntilSuccess(callTimeout, func() (err error) {
		ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
		defer cancel()
		fence, err = pb.NewPurgesClient(run.pickNode().connection).GetFence(ctx, &pb.GetFenceRequest{SealSpans: spans})
		return err
	})
	run.checkPromise(promiseRecovery, err == nil, "get the fence of %v: %v", spans, err)
	return fence
}

// checkSeals relies on each key being sealed at most once.
func (checker checker) checkSeals() {
	purges := map[string]*writeRecord{}
	for _, purge := range checker.record.writes {
		if purge.hasSeal {
			checker.countEvents("purges with a seal", 1)
			for _, key := range checker.listKeys(purge.rangeDeletes...) {
				purges[key] = purge
			}
		}
	}
	for _, write := range checker.record.writes {
		mayBeSealed := false
		for _, key := range write.puts {
			purge := purges[key]
			if purge == nil {
				continue
			}
			mayBeSealed = mayBeSealed || purge.startTime < write.endTime && write.startTime < purge.unsealEndTime
			if write.commit != 0 && purge.outcome == outcomeAcknowledged {
				checker.checkPromise(promiseSeals, write.commit <= purge.cutoff || write.endTime > purge.unsealStartTime,
					"write %d put %q at %d, above the cutoff %d of the purge that sealed it", write.id, key, write.commit, purge.cutoff)
			}
		}
		if write.outcome == outcomeSealed {
			checker.checkPromise(promiseSeals, mayBeSealed, "write %d was refused at time %v, but none of %q was sealed",
				write.id, write.endTime, write.puts)
		}
	}
}
