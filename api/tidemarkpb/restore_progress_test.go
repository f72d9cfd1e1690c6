package tidemarkpb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreProgressContinuesBeyondTheSizeOfTheBases(t *testing.T) {
	restore := &Restore{State: RestoreState_RESTORE_STATE_COPYING_ROWS, BaseRowBytes: 9 << 20, RestoredRowBytes: 17 << 20}
	require.Equal(t, "copying rows (17 MiB, from 9 MiB of bases and their changes)", restore.DescribeProgress())
}
