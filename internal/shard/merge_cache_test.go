package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The copy omits a deletion below the source's GC threshold, and the target's last checkpoint has a lower threshold.
func TestMergedShardDetectsDeletionsThatTheCopyOmits(t *testing.T) {
	for name, deleteRow := range map[string]func(*mergeFixture){
		"range delete": func(fixture *mergeFixture) { fixture.purgeKey("x") },
		"point delete": func(fixture *mergeFixture) { fixture.commitWrite("x", "mutations {key: 'x' delete: true}") },
	} {
		fixture, span := newMergeFixture(t, 0), keyspan.FromPrefix([]byte("x"))
		target := fixture.buffering.machines[firstShardID]
		NewPageCache(1 << 20).AddMachine(target)
		countRows := func() uint32 {
			response, err := target.Scan(&pb.ScanRequest{Span: pb.NewSpan(span)}, fixture.clock)
			require.NoError(t, err)
			require.Nil(t, response.Error)
			return response.Scan.RowCount
		}
		fixture.putKey("x")
		firstRead := fixture.clock
		for range 2 {
			require.EqualValues(t, 1, countRows())
		}
		fixture.splitTarget()
		deleteRow(fixture)
		fixture.advanceGC(fixture.sourceID, fixture.clock)
		fixture.mergeShards()
		t.Run(name+", cached page", func(t *testing.T) { require.Zero(t, countRows()) })
		t.Run(name+", HasChanges", func(t *testing.T) {
			hasChanges, err := target.HasChanges(span, []keyspan.Span{span}, firstRead, fixture.clock)
			require.NoError(t, err)
			require.True(t, hasChanges)
		})
	}
}
