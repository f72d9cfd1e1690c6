package data

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
)

const modelPeakRate, modelNormalRate, recoveryTime = 10_000, 7000, 2 * time.Second

func TestLatencyIsNormalSoonAfterAnOverload(t *testing.T) {
	for _, test := range []struct{ clientCount, rate int }{{1, 13_000}, {1, 50_000}, {100, 20_000}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runModel(t, modelPeakRate, func(t *testing.T, node *modelNode) {
				const overloadSeconds = 14
				clients := node.dialClients(t, test.clientCount)
				before := offerLoad(t, clients, modelNormalRate, time.Second)
				startCount := node.appliedCount.Load()
				during := offerLoad(t, clients, test.rate, overloadSeconds*time.Second)
				goodput := (node.appliedCount.Load() - startCount) / overloadSeconds
				recovery := offerLoad(t, clients, modelNormalRate, recoveryTime)
				after := offerLoad(t, clients, modelNormalRate, time.Second)
				acknowledgedCount := 0
				for _, phase := range []*loadPhase{before, during, recovery, after} {
					t.Logf("goodput %d, p99 %v, %d refused", goodput, phase.waitForP99(), phase.refusedCount)
					acknowledgedCount += len(phase.latencies)
				}
				require.GreaterOrEqual(t, goodput, int64(modelPeakRate*9/10))
				require.LessOrEqual(t, after.waitForP99(), before.waitForP99()*3/2)
				require.Zero(t, after.refusedCount)
				require.EqualValues(t, acknowledgedCount, node.appliedCount.Load(), "no refused write is applied")
			})
		})
	}
}

// The backlog of a pause of 1 s at 60% of the peak needs 1.5 s of the spare capacity.
func TestLatencyIsNormalSoonAfterAPauseWithManyClients(t *testing.T) {
	runModel(t, modelPeakRate, func(t *testing.T, node *modelNode) {
		const rate = modelPeakRate * 6 / 10
		clients := node.dialClients(t, 1000)
		before := offerLoad(t, clients, rate, time.Second)
		node.Post(func() { node.cycleTime += time.Second })
		during := offerLoad(t, clients, rate, time.Second+recoveryTime)
		require.LessOrEqual(t, offerLoad(t, clients, rate, time.Second).waitForP99(), before.waitForP99()*3/2)
		during.calls.Wait()
		require.Zero(t, during.refusedCount)
	})
}

func TestOverloadOfOneClientFailsNoCallOfAnother(t *testing.T) {
	runModel(t, modelPeakRate, func(t *testing.T, node *modelNode) {
		clients, heavy := node.dialClients(t, 2), make(chan *loadPhase)
		go func() { heavy <- offerLoad(t, clients[:1], 2*modelPeakRate, 6*time.Second) }()
		light := offerLoad(t, clients[1:], modelPeakRate/5, 6*time.Second)
		overload := <-heavy
		overload.calls.Wait()
		require.Positive(t, overload.refusedCount)
		require.Less(t, light.waitForP99(), 300*time.Millisecond)
		require.Zero(t, light.refusedCount)
	})
}

func TestSlowNodeFailsNoCallOfBoundedConcurrency(t *testing.T) {
	for _, clientCount := range []int{1, 50} {
		runModel(t, 2000, func(t *testing.T, node *modelNode) {
			const concurrency = 10_000
			clients, batch, endTime := node.dialClients(t, clientCount), newPutBatch(), time.Now().Add(20*time.Second)
			var callers sync.WaitGroup
			var startWrite func(sender *client.Client)
			startWrite = func(sender *client.Client) {
				sender.WriteAsync(t.Context(), batch, func(_ client.WriteResult, err error) {
					if !t.Failed() && assert.NoError(t, err) && time.Now().Before(endTime) {
						startWrite(sender)
					} else {
						callers.Done()
					}
				})
			}
			callers.Add(concurrency)
			for index := range concurrency {
				startWrite(clients[index%clientCount])
			}
			callers.Wait()
		})
	}
}

func TestBulkPurgesFailNoCallAndDelayNoOther(t *testing.T) {
	for _, test := range []struct{ sharesClient, hasDefaultCutoff bool }{{false, false}, {true, false}, {false, true}} {
		runModel(t, 40_000, func(t *testing.T, node *modelNode) {
			const purgeCount, rate = 60_000, 2000
			clients, purges := node.dialClients(t, 2), &loadPhase{}
			if test.sharesClient {
				clients[1] = clients[0]
			}
			before := offerLoad(t, clients, rate, time.Second)
			var batch client.Batch
			batch.DeleteRange(client.NewPrefixSpan([]byte("tenant/")))
			if !test.hasDefaultCutoff {
				batch.SetRetention(time.Hour)
			}
			for range purgeCount {
				purges.startWrite(t, clients[0], &batch)
			}
			during := offerLoad(t, clients[1:], rate, 3*time.Second)
			require.LessOrEqual(t, during.waitForP99(), 2*before.waitForP99(), "%+v", test)
			purges.calls.Wait()
			require.Len(t, purges.latencies, purgeCount, "%+v", test)
		})
	}
}

func TestSustainedPurgesAreNotLimitedBelowTheNodesCapacity(t *testing.T) {
	runModel(t, 40_000, func(t *testing.T, node *modelNode) {
		const purgesPerMillisecond = 13 // The 24 purges beside other traffic take a cycle of 2 ms in the model.
		clients, batch := node.dialClients(t, 1), &client.Batch{}
		batch.DeleteRange(client.NewPrefixSpan([]byte("tenant/")))
		batch.SetRetention(time.Hour)
		var phase *loadPhase
		for range 16 {
			phase = &loadPhase{}
			for range 1000 {
				for range purgesPerMillisecond {
					phase.startWrite(t, clients[0], batch)
				}
				phase.startWrite(t, clients[0], newPutBatch())
				time.Sleep(time.Millisecond)
			}
		}
		require.Less(t, phase.waitForP99(), 20*time.Millisecond)
	})
}
