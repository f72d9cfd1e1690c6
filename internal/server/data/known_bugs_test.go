package data

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// The node waits for SlotInterval by its own timers, so a slow machine cannot hide the symptom.
func TestStalledMessageDelaysNoOtherLargeMessage(t *testing.T) {
	server, connect := startFramedTest(t)
	stalled, err := connect()
	require.NoError(t, err)
	other, err := connect()
	require.NoError(t, err)
	startTime := time.Now()
	startPartialMessage(t, server, stalled, pb.MaxMessageBytes, 3*guard.MinSlotBytes/2)
	require.NoError(t, exchangeWrite(other, pb.MaxValueBytes))
	assert.Less(knownbug.ExpectFailure(t, "stalled-message-delay"), time.Since(startTime), guard.SlotInterval*3/4)
}
