package lsm

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/table"
)

// selectDivision returns a rewrite of a table from before EnableBoundedTables, or from a larger disk. It runs while
// there is space, because a full disk might not be able to erase that table.
func (current *version) selectDivision(options PlanOptions) *Compaction {
	if !options.DividesTables {
		return nil
	}
	maxBytes := current.engine.getMaxTableBytes()
	for index, live := range current.tables {
		single := current.tables[index : index+1]
		if live.file.StoredBytes/2 > maxBytes && !live.file.isBounded && !live.file.hasDominantKey() && current.mayMergeFit(single, options) {
			return &Compaction{kind: dividesTable, inputs: single, ReclamationBytes: sumLiveBytes(single), HasNoDeadline: true}
		}
	}
	return nil
}

// hasDominantKey reports whether the versions of one key take half of the file. No rewrite divides those.
func (file *tableFile) hasDominantKey() bool {
	var key []byte
	var weight int64
	return slices.ContainsFunc(file.SpaceSamples, func(sample table.SpaceSample) bool {
		if !bytes.Equal(key, sample.Key) {
			key, weight = sample.Key, 0
		}
		weight += int64(sample.Weight)
		return 2*weight >= file.SpaceWeight
	})
}
