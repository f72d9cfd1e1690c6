package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestEquallySlowFlushesCauseNoSeriesOfTransfers(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.waitForLeader()
	for _, node := range cluster.nodes {
		node.process.SetTaskLatency(env.TaskFlush, simenv.Latency{Min: 2 * time.Second, Max: 8 * time.Second})
	}
	startCount, value := cluster.countElections(), makeIncompressibleValue(100<<10)
	for index, deadline := 0, cluster.world.GetMonotonicTime()+3*time.Minute; cluster.world.GetMonotonicTime() < deadline; index++ {
		cluster.writeWithRetries(cluster.makePut(fmt.Sprint("key", index), value), time.Minute)
		cluster.world.RunFor(100 * time.Millisecond)
	}
	assert.LessOrEqual(knownbug.ExpectFailure(t, "slow-tables-flapping"), cluster.countElections()-startCount, uint64(4))
}

func TestSteadilySlowTablesReportAStableDiskFault(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.waitForLeader()
	cluster.repeatOperations(node, 3*time.Second, 5*time.Second, 5*time.Second)
	changeCount, previousFault := 0, ""
	for range 600 {
		cluster.world.RunFor(100 * time.Millisecond)
		if fault := node.store.GetDiskFault(); fault != previousFault {
			changeCount, previousFault = changeCount+1, fault
		}
	}
	assert.LessOrEqual(knownbug.ExpectFailure(t, "slow-tables-flapping"), changeCount, 1)
}
