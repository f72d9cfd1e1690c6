package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
)

// Each lookup lengthens the interval in which an opposite change makes the fence stale.
func TestRetryOfASealChangeSkipsItsAbortedIDsInOneLookup(t *testing.T) {
	for _, isRemoval := range []bool{false, true} {
		t.Run(fmt.Sprint("isRemoval=", isRemoval), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				t, request, lookupCount := scenario.t, scenario.newSealRequest(makeKeySpan(1, 9)), 0
				scenario.requireSealChange(request.Span, !isRemoval)
				for attempt := range 6 {
					request.Fence = scenario.issueFence(gateway, request.Span)
					keyIndex := []int{1, 8}[attempt%2] // The home shard and a participant refuse in turn.
					scenario.requireSealChange(makeKeySpan(keyIndex, keyIndex+1), !isRemoval)
					require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, scenario.serveSealChange(gateway, request, isRemoval).GetCode())
				}
				request.Fence = scenario.issueFence(gateway, request.Span)
				scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
					if request.FindResult != nil {
						lookupCount++
					}
					return false
				})
				require.Nil(t, scenario.serveSealChange(gateway, request, isRemoval))
				require.Equal(t, 1, lookupCount)
				require.Equal(t, []bool{!isRemoval, !isRemoval}, scenario.listSealed(gateway, 1, 8))

				// The lookup stops at the commit, so a delayed attempt reverses nothing, even with a new fence.
				scenario.requireSealChange(request.Span, !isRemoval)
				request.Fence = scenario.issueFence(gateway, request.Span)
				require.Nil(t, scenario.serveSealChange(gateway, request, isRemoval))
				require.Equal(t, []bool{isRemoval, isRemoval}, scenario.listSealed(gateway, 1, 8))
			})
		})
	}
}

// requireCompletionUnderContention repeats runAttempt while 16 jobs remove, or else create, the seals of keys 1 to 8 without a pause.
func (scenario *scenario) requireCompletionUnderContention(isRemoval bool, runAttempt func() *pb.Error) {
	const jobCount = 16
	t, isStopped, completedCount := scenario.t, false, 0
	var repeatChange func(*pb.Span)
	repeatChange = func(span *pb.Span) {
		scenario.changeSeal(span, isRemoval, time.Second, func(failure *pb.Error) {
			if failure == nil {
				completedCount++
			}
			if !isStopped {
				repeatChange(span)
			}
		})
	}
	for job := range jobCount {
		repeatChange(makeKeySpan(1+job%8, 2+job%8))
	}
	require.True(t, scenario.runUntil(func() bool { return completedCount > 2*jobCount }, time.Minute))
	startTime := scenario.getTime()
	for attemptCount := 1; runAttempt() != nil; attemptCount++ {
		require.Less(t, attemptCount, 8)
	}
	require.Less(t, scenario.getTime()-startTime, time.Second, "simulated duration of the call")
	isStopped, completedCount = true, 0
	require.True(t, scenario.runUntil(func() bool { return completedCount == jobCount }, time.Minute))
	scenario.requireSealChange(makeKeySpan(1, 9), true) // The history lacks the contended call.
}

func TestContendedChangeOfSealsCompletes(t *testing.T) {
	for _, isRemoval := range []bool{false, true} {
		t.Run(fmt.Sprint("isRemoval=", isRemoval), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				request := scenario.newSealRequest(makeKeySpan(1, 9))
				scenario.requireCompletionUnderContention(!isRemoval, func() *pb.Error {
					request.Fence = scenario.issueFence(gateway, request.Span)
					return scenario.serveSealChange(gateway, request, isRemoval)
				})
			})
		})
	}
}

func TestPriorityOfASealChangeEndsWithItsCommitOrExpires(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		t.Run(fmt.Sprint("isAbandoned=", isAbandoned), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				t, request := scenario.t, scenario.newSealRequest(makeKeySpan(1, 9))
				request.Fence = scenario.issueFence(gateway, request.Span)
				scenario.requireSealChange(request.Span, true)
				for range 2 {
					require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, scenario.serveSealChange(gateway, request, false).GetCode())
				}
				if !isAbandoned {
					request.Fence = scenario.issueFence(gateway, request.Span)
					require.Nil(t, scenario.serveSealChange(gateway, request, false))
				}
				scenario.runFor(100 * time.Millisecond)
				isDelayed := func(span *pb.Span, isRemoval bool) bool {
					startTime := scenario.getTime()
					scenario.requireSealChange(span, isRemoval)
					return scenario.getTime()-startTime > time.Second
				}
				require.False(t, isDelayed(makeKeySpan(9, 10), true), "another span")
				require.False(t, isDelayed(makeKeySpan(8, 9), false), "the same kind of change")
				require.Equal(t, isAbandoned, isDelayed(makeKeySpan(8, 9), true))
				scenario.requireSealChange(request.Span, true)
			})
		})
	}
}

func TestContendedSealedPurgeCompletes(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		scenario.requireCompletionUnderContention(true, func() *pb.Error {
			write := scenario.makeSealedPurge("", 1, 2, 3, 4, 5, 6, 7, 8)
			write.Purge.Fence = scenario.issueFence(gateway, write.RangeDeletes...)
			return scenario.serveWrite(gateway, write).Error
		})
	})
}

func TestRemovalCompletesAmongSealedPurges(t *testing.T) {
	const attemptCount, attemptInterval = 25, 200 * time.Millisecond
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, removal := scenario.t, scenario.newSealRequest(makeKeySpan(1, 9))
		isRemoved, isCreationPending, pendingCount := false, false, 0
		// A purge that has waited for the removal is then stale, and its caller repeats it with a new ID.
		var sendPurge func(mayAbort bool)
		sendPurge = func(mayAbort bool) {
			scenario.serveWithSteps(gateway.node, scenario.makeSealedPurge("", 1), func(response *pb.Response) {
				if mayAbort && response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_STALE_FENCE {
					gateway.node.Loop.Schedule(attemptInterval, func() { sendPurge(false) })
					return
				}
				assert.Nil(t, response.Error)
				pendingCount--
			})
		}
		for attempt := 0; attempt < attemptCount && !isRemoved; attempt++ {
			removal.Fence = scenario.issueFence(gateway, removal.Span)
			pendingCount++
			gateway.process.Post(func() { sendPurge(true) }) // The test does not wait for the purge, which a priority should delay.
			if attempt == 2 {                                // The removal has had priority since its second stale attempt.
				creation := scenario.newSealRequest(makeKeySpan(8, 9))
				isCreationPending = true
				pendingCount++
				finishCreation := func(_ *pb.SealResponse, failure *pb.Error) {
					isCreationPending = failure != nil
					pendingCount--
				}
				gateway.process.Post(func() {
					changeSealWithFence(gateway.node, "", creation, false, func(_ *pb.SealResponse, failure *pb.Error) {
						if failure == nil {
							finishCreation(nil, nil)
						} else { // The removal has made its fence stale, so its caller repeats it.
							changeSealWithFence(gateway.node, "", creation, false, finishCreation)
						}
					})
				})
			}
			scenario.runFor(attemptInterval)
			failure := scenario.serveSealChange(gateway, removal, true)
			if isRemoved = failure == nil; !isRemoved {
				require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, failure.Code)
			}
		}
		scenario.runFor(attemptInterval)
		assert.True(t, isRemoved, "the removal was stale in %d attempts", attemptCount)
		assert.False(t, isCreationPending, "the removal's priority blocks the creation")

		require.True(t, scenario.runUntil(func() bool { return pendingCount == 0 }, time.Minute))
		require.Nil(t, scenario.serveSealChange(gateway, scenario.newSealRequest(makeKeySpan(8, 9)), false), "the priority has expired")
		scenario.requireSealChange(removal.Span, true) // The history lacks the calls above.
	})
}

func TestPriorityOfAnAbandonedRemovalDelaysOnlyOverlappingPurgesWithoutPriority(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, removal := scenario.t, scenario.newSealRequest(makeKeySpan(1, 9))
		removal.Fence = scenario.issueFence(gateway, removal.Span)
		scenario.requireSealChange(removal.Span, false)
		for range 2 {
			require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, scenario.serveSealChange(gateway, removal, true).GetCode())
		}
		gateway.process.Post(func() { gateway.node.Coordinator.SetSealPriority(scenario.makeSealedPurge("", 2), true) })
		scenario.runFor(100 * time.Millisecond)
		isDelayed := func(keyIndexes ...int) bool {
			startTime, write := scenario.getTime(), scenario.makeSealedPurge("", keyIndexes...)
			write.Purge.Fence = scenario.issueFence(gateway, write.RangeDeletes...)
			require.Nil(t, scenario.serveWrite(gateway, write).Error)
			return scenario.getTime()-startTime > time.Second
		}
		require.False(t, isDelayed(9), "another span")
		require.False(t, isDelayed(2), "a purge with priority")
		require.True(t, isDelayed(0, 8), "only the second shard overlaps the removal")
		scenario.requireSealChange(makeKeySpan(0, 10), true) // The history lacks the calls above.
	})
}
