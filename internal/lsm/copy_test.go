package lsm

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A replica that still has an undone tombstone keeps a loaded version at its commit timestamp, and the others move it to its origin.
func TestCopyContinuesOnADifferentlyCompactedReplica(t *testing.T) {
	const gcThreshold, highestTimestamp = 10, 12
	makeReplica := func(erasedThrough hlc.Timestamp) *fixture {
		replica := newFixture(t)
		replica.putKeys(2, "a", "b", "c", "d")
		replica.purgeAll(3, 4)
		replica.Delete([]byte("d"), 5, tombstone.RequestID{})
		replica.loadKeys(2, 6, "a", "b", "c", "d")
		replica.putKeys(11, "b")
		replica.putKeys(highestTimestamp, "b")
		if erasedThrough != 0 {
			replica.raiseWatermark(erasedThrough)
		}
		return replica
	}
	replicas := []*fixture{makeReplica(0), makeReplica(4)}
	// Bit i of schedule selects the replica of chunk i.
	for schedule := range 1 << 6 {
		target, position := newFixture(t), CopyPosition{GCThreshold: gcThreshold, DeleteThreshold: gcThreshold, Through: highestTimestamp}
		recordCount := 0
		for index, isComplete := 0, false; !isComplete; index++ {
			chunk, isLast, err := replicas[schedule>>index&1].peekView().ReadCopy(&position, 1)
			require.NoError(t, err)
			require.NoError(t, target.AddCopy(chunk))
			for records := chunk.Records; len(records) > 0; recordCount++ {
				records = records[new(table.Entry).DecodeRecord(records):]
			}
			isComplete = isLast
		}
		for readTimestamp, secondRow := range map[hlc.Timestamp]row{gcThreshold: {"b", "b@2", 2}, 11: {"b", "b@11", 11}, 12: {"b", "b@12", 12}} {
			actual, err := scanRows(target.peekView(), keyspan.Span{}, readTimestamp, false, 0)
			require.NoError(t, err)
			require.Equal(t, []row{{"a", "a@2", 2}, secondRow, {"c", "c@2", 2}, {"d", "d@2", 2}}, actual, fmt.Sprintf("schedule %06b", schedule))
		}
		require.Equal(t, 6, recordCount, "schedule %06b", schedule)
	}
}
