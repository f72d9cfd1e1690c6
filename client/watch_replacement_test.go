package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Watch resolves one timestamp, and then stays silent.
func (node *recordingNode) Watch(_ *pb.WatchRequest, stream pb.Feed_WatchServer) error {
	err := node.checkRecipient(stream.Context())
	if err == nil {
		err = stream.Send(&pb.WatchResponse{ResolvedTimestamp: testTimestamp, ClusterId: node.ancestry[len(node.ancestry)-1]})
	}
	if err == nil {
		<-stream.Context().Done()
	}
	return err
}

func TestFeedEndsOnceARestoredClusterHasEveryAddress(t *testing.T) {
	readUntilError := func(replacement *recordingCluster) (lastError error) {
		runInVirtualTime(t, func(t *testing.T) {
			network := newVirtualNetwork(t, newRecordingCluster(7))
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			for _, lastError = range network.dialClient(Options{}).Watch(ctx, NewPrefixSpan([]byte("a")), WatchOptions{}) {
				if lastError == nil {
					network.restartNodes(replacement, 1, 2, 3)
				}
			}
		})
		return lastError
	}
	require.ErrorIs(t, readUntilError(newRecordingCluster(7, 8)), ErrClusterReplaced)
	assert.ErrorIs(t, readUntilError(newRecordingCluster(8)), ErrClusterReplaced)
}

func TestFeedOrdersLaterWritesAfterItsTimestamps(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := newVirtualNetwork(t, newRecordingCluster(7)).dialClient(Options{})
		for event, err := range client.Watch(t.Context(), NewPrefixSpan([]byte("a")), WatchOptions{}) {
			require.NoError(t, err)
			require.EqualValues(t, event.Timestamp, client.binding.Load().received.getAfterTimestamp())
			break
		}
	})
}
