package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
)

// An earlier release reads only encodingPackedIndex.
func TestIndexHasOriginsOnlyOnceEnabledAndForLoadedVersions(t *testing.T) {
	const commit, rowCount = hlc.Timestamp(1 << 20), 100_000
	for _, isEnabled := range []bool{false, true} {
		for _, isLoaded := range []bool{false, true} {
			fs := memfs.New(rand.New(rand.NewPCG(1, 1)))
			require.NoError(t, fs.MakeDirectory("/tables"))
			store := NewStore(Options{FS: fs, Directory: "/tables", BlockCacheBytes: 1 << 20, MaxOpenFiles: 1})
			if isEnabled {
				store.EnableIndexedOrigins()
			}
			writer, err := store.CreateTable(1, 1, CompressionFast)
			require.NoError(t, err)
			for row := range hlc.Timestamp(rowCount) {
				entry := Entry{Key: fmt.Appendf(nil, "%06d", uint64(row)), Timestamp: commit}
				if isLoaded {
					entry.LoadedOrigin = rowCount - row
				}
				require.NoError(t, writer.Add(&entry))
			}
			written, err := writer.Finish()
			require.NoError(t, err)
			require.Greater(t, written.height, 1)
			expectedOrigin, expectedEncoding := commit, encodingPackedIndex
			if isEnabled && isLoaded {
				expectedOrigin, expectedEncoding = rowCount, encodingOriginIndex
			}
			_, actualOrigin, actualCommit := GetRecordVersion(written.root.getRecord(0))
			require.Equal(t, [2]hlc.Timestamp{expectedOrigin, commit}, [2]hlc.Timestamp{actualOrigin, actualCommit})
			end, err := written.readFooter()
			require.NoError(t, err)
			require.EqualValues(t, expectedEncoding, fs.ReadFile(store.files.getPath(1))[end.root.getEnd()-blockTrailerBytes])
		}
	}
}
