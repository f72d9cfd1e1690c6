package store

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The alert TidemarkCorruption reads Stats.CorruptReplicas.
func TestEveryKindOfDamageIsCounted(t *testing.T) {
	cases := map[string]func(*testNode){
		"no damage": func(*testNode) {},
		"missing segments before the last": func(node *testNode) {
			segments := node.listFiles(".log")
			removeFiles(segments[:len(segments)-1]...)(node)
		},
		"missing last segment": func(node *testNode) {
			segments := node.listFiles(".log")
			removeFiles(segments[len(segments)-1])(node)
		},
	}
	maps.Copy(cases, damages)
	for name, damage := range cases {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.fillShard()
			node := cluster.waitForLeader()
			// The entries after the checkpoint must reach back beyond the last segment.
			for node.store.engine.GetBufferBytes() < 3*node.store.options.Budgets.SegmentBytes {
				cluster.put("filler", makeIncompressibleValue(8<<10))
			}
			node.kill()
			damage(node)
			cluster.startNode(node)
			cluster.world.RunFor(time.Second)
			require.Equal(t, name != "no damage", node.store.GetStats().CorruptReplicas > 0)
		})
	}
}
