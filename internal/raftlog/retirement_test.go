package raftlog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

func getSegmentWatermark(_ raft.Entry, segmentTimestamp hlc.Timestamp) hlc.Timestamp {
	return segmentTimestamp
}

func TestSegmentIsKeptUntilItsRewrittenEntriesAreDurable(t *testing.T) {
	harness, expected := newHarness(t, 1), []string{strings.Repeat("a", 1000), "b"}
	group := harness.restart(0)
	for _, data := range expected {
		harness.appendSynced(group, data)
	}
	harness.process.SetStalled(env.TaskLog, true)
	group.Rewrite(getSegmentWatermark)
	harness.log.Rotate()
	harness.world.RunFor(time.Second)
	require.Equal(t, expected, readAllData(t, harness.restart(0)))
}
