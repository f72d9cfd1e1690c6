package repository

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestBytesThatARestoreReadsAreLinearInTheChanges(t *testing.T) {
	measureReadBytes := func(fileCount int) int {
		writer, metered, endTimestamp := writeChangeFiles(t, fileCount, 1<<16)
		_, err := writer.describeVersions(endTimestamp, RowQuery{MaxChangeBytes: smallChangeBudgetBytes})
		require.NoError(t, err)
		return metered.readBytes
	}
	assert.Less(knownbug.ExpectFailure(t, "restore-time-quadratic"), measureReadBytes(80), 30*measureReadBytes(8))
}
