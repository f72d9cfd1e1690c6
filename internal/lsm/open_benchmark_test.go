package lsm

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// BenchmarkColdOpen recovers trees whose files are not in the page cache, as after a reboot.
func BenchmarkColdOpen(b *testing.B) {
	const shardCount, rowCount = 10, 100_000
	options := Options{FS: osfs.New(), Directory: b.TempDir(), MaxTableBytes: 256 << 10}
	engine, _, err := Open(options)
	require.NoError(b, err)
	engine.EnableBoundedTables()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 200)
	for index := range shardCount {
		trees, err := engine.CreateTrees([]TreeSpec{{ShardID: identity.ShardID(index + 1)}})
		require.NoError(b, err)
		for row := range rowCount {
			_, _ = random.Read(value)
			trees[0].Put(fmt.Appendf(nil, "%030d", row), value, 1, tombstone.RequestID{})
		}
		require.NoError(b, trees[0].BeginCheckpoint(nil, 0, 1).Publish())
	}
	tableCount := engine.GetStats().TableCount
	require.NoError(b, engine.Close())
	paths, err := filepath.Glob(filepath.Join(options.Directory, "*.table"))
	require.NoError(b, err)
	for b.Loop() {
		b.StopTimer()
		for _, path := range paths {
			file, err := options.FS.Open(path)
			require.NoError(b, err)
			file.EvictPages(options.MaxTableBytes)
			require.NoError(b, file.Close())
		}
		b.StartTimer()
		engine, _, err := Open(options)
		require.NoError(b, err)
		require.NoError(b, engine.Close())
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N)/float64(tableCount), "µs/table")
}
