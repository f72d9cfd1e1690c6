package lsm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// fixture is one tree of an engine in memory, with short forms of its operations.
type fixture struct {
	t       testing.TB
	fs      *memfs.FS
	engine  *Engine
	options Options
	*Tree
}

func newFixture(t testing.TB) *fixture { return newFixtureWithOptions(t, Options{}) }

func newFixtureWithOptions(t testing.TB, options Options) *fixture {
	shard := &fixture{t: t, options: options, fs: memfs.New(rand.New(rand.NewPCG(1, 1)))}
	shard.openEngine()
	trees, err := shard.engine.CreateTrees([]TreeSpec{{ShardID: 1, ReplicaID: 1}})
	require.NoError(t, err)
	shard.Tree = trees[0]
	return shard
}

func (shard *fixture) openEngine() (recovered []Recovered) {
	var err error
	shard.options.FS, shard.options.Directory = shard.fs, testDirectory
	shard.engine, recovered, err = Open(shard.options)
	require.NoError(shard.t, err)
	shard.engine.EnableBoundedTables()
	shard.engine.EnableZstdBlocks()
	return recovered
}

func (shard *fixture) restartEngine() {
	shard.fs.Crash()
	recovered := shard.openEngine()[0]
	require.NoError(shard.t, recovered.Err)
	shard.Tree = recovered.Tree
}

func makeSpan(start, end string) keyspan.Span {
	return keyspan.Span{Start: []byte(start), End: []byte(end)}
}

func makeTombstone(start, end string, cutoff, commit hlc.Timestamp) tombstone.Tombstone {
	return tombstone.Tombstone{Span: makeSpan(start, end), RuleVersion: tombstone.CurrentRuleVersion, Cutoff: cutoff, Commit: commit}
}

func makeValue(key string, timestamp hlc.Timestamp) string {
	return fmt.Sprintf("%s@%d", key, timestamp)
}

func (shard *fixture) putKeys(timestamp hlc.Timestamp, keys ...string) {
	for _, key := range keys {
		shard.Put([]byte(key), []byte(makeValue(key, timestamp)), timestamp, tombstone.RequestID{})
	}
}

// deleteRange commits one tick after cutoff.
func (shard *fixture) deleteRange(start, end string, cutoff hlc.Timestamp) {
	shard.AddTombstones([]tombstone.Tombstone{makeTombstone(start, end, cutoff, cutoff+1)})
}

func (shard *fixture) publishCheckpoint(gcThreshold hlc.Timestamp) {
	require.NoError(shard.t, shard.BeginCheckpoint(nil, gcThreshold, gcThreshold).Publish())
}

// planTables plans the compaction of the tables at the given positions, or of all.
func (shard *fixture) planTables(positions ...int) *Compaction {
	compaction := &Compaction{tree: shard.Tree, splitCount: shard.splitCount.Load()}
	for position, live := range shard.peekView().tables {
		if len(positions) == 0 || slices.Contains(positions, position) {
			compaction.inputs = append(compaction.inputs, live)
		}
	}
	return compaction
}

func (shard *fixture) compactTables(positions ...int) {
	require.NoError(shard.t, shard.planTables(positions...).Run())
}

// splitAt returns the right half.
func (shard *fixture) splitAt(key string, gcThreshold hlc.Timestamp) *fixture {
	trees, err := shard.Split([]TreeSpec{{1, 1, makeSpan("", key), nil}, {2, 1, makeSpan(key, ""), nil}}, gcThreshold, gcThreshold)
	require.NoError(shard.t, err)
	return &fixture{shard.t, shard.fs, shard.engine, shard.options, trees[1]}
}

// requireValues checks whole scans and pages of one row, in both directions, and gets of a to z.
func (shard *fixture) requireValues(readTimestamp hlc.Timestamp, expected ...string) {
	shard.t.Helper()
	view := shard.AcquireView()
	defer view.Release()
	require.GreaterOrEqual(shard.t, readTimestamp, view.GetGCThreshold())
	for _, reverse := range []bool{false, true} {
		for _, limit := range []int{0, 1} {
			var actual []string
			for span := (keyspan.Span{}); ; {
				rows, err := scanRows(view, span, readTimestamp, reverse, limit)
				require.NoError(shard.t, err)
				for _, scanned := range rows {
					actual = append(actual, scanned.Value)
				}
				if limit == 0 || len(rows) == 0 {
					break
				} else if key := []byte(rows[0].Key); reverse {
					span.End = key
				} else {
					span.Start = keyspan.GetSuccessor(key)
				}
			}
			if reverse {
				slices.Reverse(actual)
			}
			require.Equal(shard.t, expected, actual, "reverse %t, limit %d", reverse, limit)
		}
	}
	for key := byte('a'); key <= 'z'; key++ {
		value, _, found, err := view.Get([]byte{key}, readTimestamp)
		require.NoError(shard.t, err)
		position := slices.IndexFunc(expected, func(value string) bool { return value[0] == key && value[1] == '@' })
		require.Equal(shard.t, position >= 0, found, "key %c", key)
		if found {
			require.Equal(shard.t, expected[position], string(value))
		}
	}
}

// requireStableValues repeats requireValues after a checkpoint, a compaction and a restart.
func (shard *fixture) requireStableValues(readTimestamp hlc.Timestamp, expected ...string) {
	shard.t.Helper()
	for _, step := range []func(){func() {}, func() { shard.publishCheckpoint(readTimestamp) }, func() { shard.compactTables() }, shard.restartEngine} {
		step()
		shard.requireValues(readTimestamp, expected...)
	}
}

func (shard *fixture) isOnDisk(text string) bool {
	return slices.ContainsFunc(shard.fs.ListFiles(), func(path string) bool { return bytes.Contains(shard.fs.ReadFile(path), []byte(text)) })
}
