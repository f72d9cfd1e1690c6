package importer

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

func TestOnlyTheActiveFilesKeepTheirBuffers(t *testing.T) {
	const valueBytes = 1 << 20
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"key":"a","value":%q}`, strings.Repeat("v", valueBytes)), 0o600))
	getHeapBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	measureHeapBytes := func(fileCount int) (openedBytes, loadedBytes int) {
		files := make([]File, fileCount)
		for index := range files {
			source, err := os.Open(path)
			require.NoError(t, err)
			defer source.Close()
			files[index] = File{Name: path, Source: source}
		}
		importer := &Importer{Routes: &pb.GetRoutesResponse{}, OnProgress: func(Progress) {}}
		loads, err := (&timeline{Importer: importer, exportedAt: 1}).openFiles(t.Context(), files, Options{})
		require.NoError(t, err)
		openedBytes = getHeapBytes()
		progress, err := importer.loadFiles(t.Context(), func(context.Context, []client.Row, client.LoadOptions) (client.LoadResult, error) {
			return client.LoadResult{Results: []pb.LoadResult{pb.LoadResult_LOAD_RESULT_LOADED}}, nil
		}, loads, nil, 0)
		require.NoError(t, err)
		require.EqualValues(t, fileCount, progress.Loaded)
		defer runtime.KeepAlive(loads)
		return openedBytes, getHeapBytes()
	}
	fewOpenedBytes, fewLoadedBytes := measureHeapBytes(maxStreamCount)
	openedBytes, loadedBytes := measureHeapBytes(8 * maxStreamCount)
	require.Less(t, openedBytes-fewOpenedBytes, 2*maxStreamCount*valueBytes)
	require.Less(t, loadedBytes-fewLoadedBytes, 2*maxStreamCount*valueBytes)
}
