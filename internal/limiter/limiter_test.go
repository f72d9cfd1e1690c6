package limiter

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLastAcquisitionMayPassTheLimit(t *testing.T) {
	limiter := Limiter{Limit: 10}
	require.True(t, limiter.TryAcquire(9))
	require.True(t, limiter.TryAcquire(100))
	require.False(t, limiter.TryAcquire(1))
	limiter.Release(100)
	require.EqualValues(t, 1, limiter.GetFree())
}

func TestUserGetsAtMostWhatRemainsFree(t *testing.T) {
	limiter := Limiter{Limit: 64}
	for user, expected := range []int{32, 16, 8} {
		for range 100 {
			limiter.TryAcquireShare(user, 1)
		}
		require.EqualValues(t, expected, limiter.GetShare(user))
	}
	limiter.ReleaseShare(0, 32)
	require.Len(t, limiter.shares, 2)
	require.True(t, limiter.TryAcquireShare(2, 1))
}

func TestWaitingUsersGetEqualWeights(t *testing.T) {
	var limiter Limiter
	var order strings.Builder
	for _, user := range strings.Split("aaaaaaaaBBB", "") {
		limiter.Enqueue(user, map[string]int64{"a": 1, "B": 3}[user], func() { order.WriteString(user) })
	}
	limiter.Limit = 8
	require.False(t, limiter.TryAcquire(1), "it would pass the waiters")
	limiter.GrantWaiters()
	limiter.Enqueue("c", 1, func() { order.WriteString("c") })
	limiter.Release(100)
	require.Equal(t, "aBaaaBcaaaBa", order.String())
	require.Empty(t, limiter.queue.users)
}

func TestCancelledWaitsLeakNoWeight(t *testing.T) {
	limiter := Limiter{Limit: 3}
	var holderCount atomic.Int64
	var callers sync.WaitGroup
	for user := range 16 {
		callers.Go(func() {
			for index := range 500 {
				ctx, cancel := context.WithCancel(t.Context())
				if index%2 == 0 {
					go cancel()
				}
				if err := limiter.Acquire(ctx, user%5, 1); err == nil {
					assert.LessOrEqual(t, holderCount.Add(1), limiter.Limit)
					holderCount.Add(-1)
					limiter.Release(1)
				} else {
					assert.ErrorIs(t, err, context.Canceled)
				}
				cancel()
			}
		})
	}
	callers.Wait()
	require.Zero(t, limiter.GetUsed())
	require.Zero(t, limiter.CountWaiters())
}
