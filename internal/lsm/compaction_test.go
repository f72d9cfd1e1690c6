package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
)

func TestMergeOfLargeValuesTakesFewTables(t *testing.T) {
	for entryBytes, expectedCount := range map[uint64]int{200: 40, 4 << 20: 8} {
		current := &version{engine: &Engine{}, record: &manifestpb.Checkpoint{}}
		for index := range 40 {
			file := &tableFile{Table: &table.Table{FileBytes: 1 << 20, Properties: table.Properties{MinTimestamp: 1, EntryCount: 10, RawBytes: 10 * entryBytes}}}
			current.tables = append(current.tables, liveTable{file: file, runID: uint64(index), spanBytes: int64(1000 + max(index-20, 21-index))})
		}
		inputs := current.selectMerge(PlanOptions{}).inputs
		require.Equal(t, current.tables[min(17, 40-expectedCount):][:expectedCount], inputs, "entries of %d bytes", entryBytes)
	}
}
