package chaos

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/env"
)

func init() {
	registerScenario(Scenario{
		Name: "one-full-disk", Summary: "One full disk of seven fails no call, and its replicas move", Run: runOneFullDisk, HasShortForm: true,
	})
}

func runOneFullDisk(harness *Harness) {
	config := harness.NewClusterConfig()
	config.NodeCount, config.NodeMemoryBytes, config.Settings = 7, minNodeMemoryBytes, []string{"--repair-delay=5s"}
	config.Load.Rate = selectSize(harness, 2000.0, 200)
	config.Load.CutoffTimeout = selectSize(harness, client.DefaultCutoffTimeout, pb.MaxCutoffTimeout) // See CutoffClient.
	harness.StartClusterWithLoad(config)
	harness.SustainLoad(selectSize(harness, 10*time.Second, time.Second))

	full, window := harness.FindHottestLeader(), harness.Runner.StartWindow()
	harness.PrintProgress("keeping node %d below its reserve, as another program might", full.ID)
	elapsed := harness.WaitUntil("the full node has no replica", recoveryTimeout, func() error {
		// The node counts its ballast as free space. With a twentieth of the disk besides, it would often be above its reserve.
		usedBytes, ballastBytes := measureDirectory(full.DataDirectory), measureDirectory(filepath.Join(full.DataDirectory, env.BallastFileName))
		harness.GetFaults(full).CapacityBytes.Store(max(usedBytes, (usedBytes-ballastBytes)*20/19))
		routes, err := harness.Client.GetRoutes(harness.Context)
		for _, route := range routes.GetRoutes() {
			if route.Shard.FindReplica(full.ID) != nil {
				err = errors.Join(err, fmt.Errorf("it has shard %d", route.Shard.Id))
			}
		}
		return err
	})
	harness.RecordMetric("evacuation_seconds", elapsed.Seconds())
	harness.ExpectNoErrors(window.Stop())
}
