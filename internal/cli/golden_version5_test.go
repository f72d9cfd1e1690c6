package cli

import (
	"archive/zip"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/table"
)

// version5ArchivePath has the state of the generator's writeCheckpointOfVersion5.
const version5ArchivePath = "testdata/golden-clusters/7187aae.zip"

// No command prints this state, so TestGoldenClusters would pass if a release ignored it. Policies have authors only with TLS.
func TestGoldenCheckpointHasTheStateOfVersion5(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader(version5ArchivePath)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	tableDirectory, span := filepath.Join(directory, "node-1", "tables"), keyspan.FromPrefix([]byte("stored/"))
	checkpoints, err := manifest.ReadFile(osfs.NewReadOnly(), filepath.Join(tableDirectory, "MANIFEST"))
	require.NoError(t, err)
	index := slices.IndexFunc(checkpoints, func(checkpoint *manifestpb.Checkpoint) bool { return string(checkpoint.End) == string(span.End) })
	require.GreaterOrEqual(t, index, 0)
	checkpoint := checkpoints[index]

	metadata, err := shard.DecodeMetadata(checkpoint.Metadata)
	require.NoError(t, err)
	require.EqualValues(t, 5, metadata.ClusterVersion)
	require.True(t, slices.ContainsFunc(metadata.NamedRuns.GetRuns(), func(run *shardpb.NamedRun) bool {
		return run.Cutoff == uint64(time.Date(2002, time.June, 1, 0, 0, 0, 0, time.UTC).UnixNano())
	}), "named runs: %v", metadata.NamedRuns)

	var rootEncodings []byte
	for _, reference := range checkpoint.Tables {
		data, err := os.ReadFile(filepath.Join(tableDirectory, table.Number(reference.Number).GetFileName()))
		require.NoError(t, err)
		rootEncodings = append(rootEncodings, readRootEncoding(data))
	}
	const encodingOriginIndex = byte(5)
	require.Contains(t, rootEncodings, encodingOriginIndex)
}

// readRootEncoding follows docs/internals/formats/storage.md.
func readRootEncoding(tableFile []byte) byte {
	const footerBytes, blockTrailerBytes = 192, 5
	footer := tableFile[len(tableFile)-footerBytes:]
	return tableFile[binary.LittleEndian.Uint64(footer)+uint64(binary.LittleEndian.Uint32(footer[8:]))-blockTrailerBytes]
}

// The generator has loaded rows 0 to 399, and purged the first 200 by their origins.
func TestGoldenTableWithIndexedOriginsHidesOnlyThePurgedRows(t *testing.T) {
	t.Parallel()
	_, cluster := startGoldenCluster(t, version5ArchivePath)
	var expected []string
	for index := 200; index < 400; index++ {
		expected = append(expected, fmt.Sprintf("stored/%03d=%0500[1]d", index))
	}
	require.Equal(t, expected, newCommandRunner(t, cluster).readRows("scan", "--prefix", "stored/"))
}
