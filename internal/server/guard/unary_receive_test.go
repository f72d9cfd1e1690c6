package guard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/virtualtime"
)

// startStalledReceives occupies the turns of method with requests that never arrive.
func startStalledReceives(t *testing.T, method string) *guardFixture {
	connections := make(chan *MeteredConnection, len(StartNodeServer(t, nil, false).methods))
	fixture := startGuardFixture(t, false, func(ctx context.Context, _ any) (any, error) {
		connections <- GetConnection(ctx)
		return &pb.Span{}, nil
	})
	require.NoError(t, fixture.callMethod(t.Context(), method, nil))
	connection := <-connections
	for range maxReceiveCount {
		fixture.openStream(t, method)
	}
	require.Eventually(t, func() bool {
		return connection.writeReceives.GetUsed()+connection.unaryReceives.GetUsed() == maxReceiveCount
	}, time.Minute, time.Millisecond)
	return fixture
}

func TestUnfinishedWritesDelayNoOtherMethod(t *testing.T) {
	fixture := startStalledReceives(t, pb.KeyValue_Write_FullMethodName)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for method, isUnary := range fixture.listMethods() {
		if isUnary && method != pb.KeyValue_Write_FullMethodName {
			require.NoError(t, fixture.callMethod(ctx, method, nil), method)
		}
	}
}

func TestUnfinishedMultiGetsDelayNoCutoff(t *testing.T) {
	fixture := startStalledReceives(t, pb.KeyValue_MultiGet_FullMethodName)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	assert.NoError(t, fixture.callMethod(ctx, pb.KeyValue_GetTimestamp_FullMethodName, nil))
}

func TestWaitingReadOutlastsOneOverflow(t *testing.T) {
	for method, expectedCount := range map[string]int{pb.KeyValue_Write_FullMethodName: 1, pb.KeyValue_Get_FullMethodName: 2} {
		guard := StartNodeServer(t, nil, false).methods[method]
		virtualtime.RunTest(t, func(t *testing.T) {
			// Limits of zero give no turn.
			connection, result := &MeteredConnection{overflow: make(chan struct{})}, make(chan error, 1)
			go func() { result <- connection.receiveUnary(t.Context(), guard, nil) }()
			for range expectedCount {
				synctest.Wait()
				require.Empty(t, result)
				connection.mutex.Lock()
				close(connection.overflow)
				connection.overflow = make(chan struct{})
				connection.mutex.Unlock()
			}
			require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.GetErrorCode(<-result))
		})
	}
}
