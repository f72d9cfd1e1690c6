package lsm

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	textRowCount   = 400
	afterTextRows  = hlc.Timestamp(textRowCount * time.Minute)
	textValueBytes = 200
)

// makeTextRows returns one row a minute. Each byte of a value is one of alphabetSize, so only entropy coding shrinks it.
func makeTextRows(alphabetSize int) (rows []row) {
	random := rand.NewPCG(1, 2)
	for index := range textRowCount {
		value := make([]byte, textValueBytes)
		for position := range value {
			value[position] = 'a' + byte(random.Uint64()%uint64(alphabetSize))
		}
		rows = append(rows, row{Key: fmt.Sprintf("%04d", index), Value: string(value), Timestamp: hlc.Timestamp(1).Add(time.Duration(index) * time.Minute)})
	}
	return rows
}

// mergeRows flushes rows, and rewrites them at gcThreshold. It returns the size of the result over that of the values.
func (shard *fixture) mergeRows(rows []row, gcThreshold hlc.Timestamp) float64 {
	for _, added := range rows {
		shard.Put([]byte(added.Key), []byte(added.Value), added.Timestamp, tombstone.RequestID{})
	}
	shard.publishCheckpoint(gcThreshold)
	shard.compactTables()
	return float64(shard.GetStats().TableBytes) / (textRowCount * textValueBytes)
}

func requireTextRows(t *testing.T, tree *Tree, expected []row) {
	view := tree.AcquireView()
	defer view.Release()
	actual, err := scanRows(view, keyspan.Span{}, hlc.MaxTimestamp, false, 0)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestOnlyOldTextGetsEntropyCoding(t *testing.T) {
	for name, test := range map[string]struct {
		alphabetSize       int
		gcThreshold        hlc.Timestamp
		isEnabled, isCoded bool
	}{
		"old text":                {16, afterTextRows, true, true},
		"young text":              {16, 0, true, false},
		"earlier cluster version": {16, afterTextRows, false, false},
		"random bytes":            {256, afterTextRows, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			shard, rows := newFixture(t), makeTextRows(test.alphabetSize)
			shard.engine.usesZstd.Store(test.isEnabled)
			require.Equal(t, test.isCoded, shard.mergeRows(rows, test.gcThreshold) < 0.8)
			require.Equal(t, test.isCoded, shard.engine.GetStats().CopiedBlockCount == 0)
			shard.restartEngine()
			requireTextRows(t, shard.Tree, rows)
		})
	}
}

func TestMergesAndSnapshotsCopyEntropyCodedBlocks(t *testing.T) {
	shard, rows := newFixture(t), makeTextRows(16)
	shard.mergeRows(rows, afterTextRows)
	require.Less(t, shard.mergeRows(nil, afterTextRows), 0.8)
	require.Positive(t, shard.engine.GetStats().CopiedBlockCount)

	reader, writer := shard.OpenSnapshot(), newFixture(t).engine.NewSnapshotWriter(TreeSpec{ShardID: 1})
	defer reader.Close()
	for isLast := false; !isLast; {
		chunk, isLastChunk, err := reader.ReadChunk(1 << 20)
		require.NoError(t, err)
		require.NoError(t, writer.WriteChunk(chunk))
		isLast = isLastChunk
	}
	received, err := writer.Install()
	require.NoError(t, err)
	require.Less(t, float64(received.GetStats().TableBytes), 0.8*textRowCount*textValueBytes)
	requireTextRows(t, received, rows)
}

// Every release must read this directory, which also has searched samples.
func TestGoldenDirectoryWithZstdOpens(t *testing.T) {
	golden, rows := filepath.Join("testdata", "format-5-zstd"), makeTextRows(16)[:100]
	if _, err := os.Stat(golden); *writesGolden && err != nil {
		engine, _, err := Open(Options{FS: osfs.New(), Directory: golden})
		require.NoError(t, err)
		trees, err := engine.CreateTrees([]TreeSpec{{ShardID: 1, ReplicaID: 1}})
		require.NoError(t, err)
		engine.EnableBoundedTables()
		engine.EnableZstdBlocks()
		shard := &fixture{t: t, engine: engine, Tree: trees[0]}
		shard.mergeRows(rows, afterTextRows)
		shard.searchShadows()
		shard.publishCheckpoint(afterTextRows)
		require.NoError(t, engine.Close())
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(golden)))
	engine, recovered, err := Open(Options{FS: osfs.New(), Directory: directory})
	require.NoError(t, err)
	require.Less(t, recovered[0].Tree.GetStats().TableBytes, int64(len(rows)*textValueBytes*9/10))
	require.Nil(t, recovered[0].Tree.PlanShadowSearch())
	requireTextRows(t, recovered[0].Tree, rows)
	require.NoError(t, engine.Close())
}

func TestErasureRevisesATableOfEntropyCodedBlocks(t *testing.T) {
	shard, rows := newFixtureWithOptions(t, Options{MinRevisedBytes: 1, MaxTableBytes: 1 << 20}), makeTextRows(16)
	shard.mergeRows(rows, afterTextRows)
	shard.deleteRange(rows[100].Key, rows[110].Key, afterTextRows+1)
	shard.publishCheckpoint(afterTextRows + 2)
	shard.runCompactions(PlanOptions{EraseThrough: afterTextRows + 2})
	require.EqualValues(t, 1, shard.engine.GetStats().RevisionCount)
	shard.restartEngine()
	require.Zero(t, shard.GetStats().TombstoneCount)
	requireTextRows(t, shard.Tree, slices.Delete(rows, 100, 110))
}
