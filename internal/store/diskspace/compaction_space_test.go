package diskspace

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scheduler plans no merge of tables whose output exceeds GetCompactionSpace.
func TestSmallLogVolumeDoesNotLimitCompactions(t *testing.T) {
	const outputBytes = 4 * testCapacityBytes
	system, allocator := startAllocator(t)
	system.FS.SetCapacity(32 * testCapacityBytes)
	measurement, err := allocator.MeasureVolumes()
	require.NoError(t, err)
	allocator.RecordMeasurement(measurement)
	require.False(t, allocator.IsFull())
	require.NoError(t, allocator.CheckTableWrite(outputBytes, false))
	assert.GreaterOrEqual(t, allocator.GetCompactionSpace(), int64(outputBytes))
}
