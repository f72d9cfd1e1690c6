package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCorruptionBeforeTheFirstOwnedSegmentStartsARepair(t *testing.T) {
	harness, openLog := installUnownedSegment(t)
	require.NoError(t, openLog(7, false))
	paths := harness.disk.ListFiles()
	require.Len(t, paths, 2)
	harness.disk.Corrupt(paths[1], 20)
	for range 2 {
		require.NoError(t, openLog(7, true))
	}
	summary, err := Scan(harness.disk, testDirectory, func(_ uint64, record *Record) { t.Errorf("the record of %v has no proven owner", record.Key) })
	require.NoError(t, err)
	require.NoError(t, summary.Corruption)
}
