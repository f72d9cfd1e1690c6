package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// The node waits for slotInterval by its own timers, so a slow machine cannot hide the symptom.
func TestStalledMessageDelaysNoOtherLargeMessage(t *testing.T) {
	server, connect := startFramedTest(t)
	stalled, err := connect()
	require.NoError(t, err)
	other, err := connect()
	require.NoError(t, err)
	startTime := time.Now()
	startPartialMessage(t, server, stalled, pb.MaxMessageBytes, 3*minSlotBytes/2)
	require.NoError(t, exchangeWrite(other, pb.MaxValueBytes))
	assert.Less(knownbug.ExpectFailure(t, "stalled-message-delay"), time.Since(startTime), slotInterval*3/4)
}
