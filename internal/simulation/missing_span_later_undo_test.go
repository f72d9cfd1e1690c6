package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestMissingSpanMakesNoLaterPurgeUndoable(t *testing.T) {
	source := startSourceWithSeparateShard(t)
	require.Nil(t, source.trySchedule(outageEverySeconds, outageKeepSeconds))
	source.waitForAllWrites()
	source.stopSecondShard(2*outageKeepSeconds*time.Second + 10*time.Second)
	source.runFor(2 * outageKeepSeconds * time.Second)
	timestamp := uint64(hlc.FromTime(source.world.GetWallTime()))
	source.runFor(20 * time.Second)
	source.commitWrite(source.makePurge("mistake", source.keyCount-1))
	source.runFor(10 * time.Second)

	target := source.startNextCluster()
	selected := &pb.RestoreSource{Timestamp: timestamp, AllowStale: true}
	require.Contains(t, target.tryRestore(&pb.RestoreClusterRequest{Source: selected}).GetMessage(), "--allow-missing")
	selected.AllowMissing, selected.UndonePurges = true, []string{"mistake"}
	failure := target.tryRestore(&pb.RestoreClusterRequest{Source: selected})
	assert.NotNil(knownbug.ExpectFailure(t, "missing-span-accepts-later-undo"), failure)
}
