package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/manifest"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func (shard *fixture) getOnlyTablePath() string {
	tables := shard.peekView().tables
	require.Len(shard.t, tables, 1)
	return testDirectory + "/" + tables[0].file.number.GetFileName()
}

func (shard *fixture) replaceFile(path string, contents []byte) {
	file, err := shard.fs.Create(path)
	require.NoError(shard.t, err)
	_, err = file.WriteAt(contents, 0)
	require.NoError(shard.t, err)
	require.NoError(shard.t, file.Sync())
}

func TestLostWriteInARecycledTableIsDetected(t *testing.T) {
	const rowCount, valueBytes, lostBytes = 300, 4000, 512 << 10
	shard, random := newFixture(t), rand.NewChaCha8([32]byte{})
	shard.engine.LimitSpares(64<<20, 0)
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "acme/%06d", index) }
	// Incompressible values of one size give both tables their blocks at the same offsets.
	putRows := func(timestamp hlc.Timestamp) {
		for index := range rowCount {
			value := make([]byte, valueBytes)
			_, _ = random.Read(value)
			shard.Put(makeKey(index), value, timestamp, tombstone.RequestID{})
		}
	}
	putRows(10)
	shard.publishCheckpoint(15)
	spareContents := shard.fs.ReadFile(shard.getOnlyTablePath())
	shard.deleteRange("acme/", "acme0", 20)
	shard.publishCheckpoint(30)
	shard.compactTables()
	require.NoError(t, shard.engine.Reclaim(30))

	putRows(40)
	shard.Put([]byte("acme/last"), make([]byte, 64<<10), 40, tombstone.RequestID{})
	shard.publishCheckpoint(45)
	require.EqualValues(t, 1, shard.engine.GetStats().ReusedFileCount)
	contents := shard.fs.ReadFile(shard.getOnlyTablePath())
	copy(contents[lostBytes:], spareContents[lostBytes:2*lostBytes])
	shard.replaceFile(shard.getOnlyTablePath(), contents)
	shard.restartEngine()

	view := shard.AcquireView()
	defer view.Release()
	errorCount := 0
	for index := range rowCount {
		if _, timestamp, _, err := view.Get(makeKey(index), 50); err != nil {
			require.ErrorIs(t, err, ErrCorruption)
			errorCount++
		} else {
			require.EqualValues(t, 40, timestamp, "row %d", index)
		}
	}
	require.NotZero(t, errorCount)
}

func TestCheckpointDoesNotAdoptAnotherTableWithTheSameNumber(t *testing.T) {
	for _, restoredName := range []string{manifest.FileName, "00000001.table"} {
		t.Run(restoredName, func(t *testing.T) {
			shard, restoredPath := newFixture(t), testDirectory+"/"+restoredName
			shard.putKeys(10, "a")
			shard.publishCheckpoint(15)
			tablePath, oldContents := shard.getOnlyTablePath(), shard.fs.ReadFile(restoredPath)
			shard.deleteRange("a", "b", 20)
			shard.publishCheckpoint(30)
			shard.compactTables()
			require.NoError(t, shard.engine.Reclaim(30))
			shard.restartEngine()
			shard.putKeys(40, "b")
			shard.publishCheckpoint(45)
			require.Equal(t, tablePath, shard.getOnlyTablePath())

			shard.replaceFile(restoredPath, oldContents)
			shard.fs.Crash()
			require.ErrorIs(t, shard.openEngine()[0].Err, ErrCorruption)
		})
	}
}
