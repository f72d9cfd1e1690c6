package repository

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
)

func TestAbsentFilesLeaveTheCatalogOnlyAtTheirCutoff(t *testing.T) {
	writer, names := startStream(t)
	writer.writeFile(FileName{names[0].Stream, 5, 90}, allKeys, 90, 100, nil)
	require.NoError(t, writer.addChangeFiles())
	for _, step := range []struct {
		cutoff           hlc.Timestamp
		expectedRunCount int
	}{{11, 3}, {12, 2}, {49, 2}, {50, 1}, {100, 0}} {
		writer.appendSegment(&backuppb.Segment{Expiries: writer.ListExpiries(new(ExpiredFiles), step.cutoff)})
		require.Len(t, writer.State.Catalog.Runs, step.expectedRunCount, "cutoff %d", step.cutoff)
	}
	require.Empty(t, writer.State.Catalog.ChangeStreams)
}
