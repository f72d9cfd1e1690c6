package repository

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
)

func (writer *testWriter) listLossEnds(detector *LossDetector, baseTimestamp uint64) (ends []uint64) {
	require.NoError(writer, detector.RunPass(writer.Ledger, baseTimestamp))
	for _, lost := range detector.ListLosses() {
		require.ErrorIs(writer, lost.Err, fs.ErrNotExist)
		ends = append(ends, lost.EndTimestamp)
	}
	return ends
}

func TestKnownChangeFileIsLostUntilItReappears(t *testing.T) {
	for index, expectedEnd := range []uint64{20, 30, 40, 50} {
		writer, names := startStream(t)
		require.NoError(t, writer.addChangeFiles())
		detector, name := new(LossDetector), names[index].getPath()
		require.Empty(t, writer.listLossEnds(detector, 12))
		data := writer.memory.Files[name]
		delete(writer.memory.Files, name)
		require.Equal(t, []uint64{expectedEnd}, writer.listLossEnds(detector, 12))
		require.Empty(t, writer.listLossEnds(new(LossDetector), 50))
		writer.memory.Files[name] = data
		require.Empty(t, writer.listLossEnds(detector, 12))
	}
}

// The file with sequence N has the changes from 10 * N to 10 * N + 10.
func TestPassesFindALossInEachWindowOfALongStream(t *testing.T) {
	writer := newTestWriter(t)
	var bounds []hlc.Timestamp
	for index := range 2*checkedFileCount + 10 {
		bounds = append(bounds, hlc.Timestamp(10*index+10))
	}
	names := writer.writeChanges(allKeys, bounds)
	require.NoError(t, writer.addChangeFiles())
	for _, name := range append(names[checkedFileCount-10:checkedFileCount+10:checkedFileCount+10], names[2*checkedFileCount-1]) {
		delete(writer.memory.Files, name.getPath())
	}
	detector := &LossDetector{PassNumber: 7}
	require.Len(t, writer.listLossEnds(detector, 0), 1)
	require.Len(t, writer.listLossEnds(detector, 0), 2)
	const firstEnd = 10*(checkedFileCount+10) + 10
	require.Equal(t, []uint64{firstEnd, firstEnd, 20*checkedFileCount + 10}, writer.listLossEnds(detector, 0))
}
