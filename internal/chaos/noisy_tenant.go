package chaos

import (
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/workload"
	"github.com/wilvane/tidemark/tuple"
)

const noisyTenantCount, noisyShardCount = 60_000, 100

func init() {
	registerScenario(Scenario{
		Name: "noisy-tenant", Summary: "60,000 concurrent purges, or values of 4 MiB, at most double the read p99 of other tenants",
		Run: runNoisyTenant,
	})
}

// getNoisyPrefix returns a key outside the load.
func getNoisyPrefix(tenantIndex int) []byte { return tuple.MustPack(1 + tenantIndex) }

func runNoisyTenant(harness *Harness) {
	config := harness.newBenchmarkConfig()
	config.SplitKeys = workload.GetSplitKeys(config.Load, config.ShardCount)
	for index := range noisyShardCount {
		config.SplitKeys = append(config.SplitKeys, getNoisyPrefix(index*noisyTenantCount/noisyShardCount))
	}
	slices.SortFunc(config.SplitKeys, slices.Compare)
	harness.StartCluster(config)
	rate := harness.selectRate(config.Load, fleetRate)
	const tenantsPerBatch, rowsPerTenant = 500, 10
	harness.runConcurrently("write the tenants' rows", noisyTenantCount/tenantsPerBatch, 1, func(batchIndex int) error {
		var batch client.Batch
		for index := range tenantsPerBatch * rowsPerTenant {
			batch.Put(append(getNoisyPrefix(batchIndex*tenantsPerBatch+index/rowsPerTenant), tuple.MustPack(index)...), []byte(rand.Text()))
		}
		_, err := harness.Client.Write(harness.Context, &batch)
		return err
	})
	harness.startLoadAt(config.Load, rate)
	normal := harness.MeasureLoad(5 * time.Second)
	harness.RecordMetric("normal_read_p99_ms", normal.ReadP99Ms)
	noisy := harness.dialClient(harness.DrawNodes(1)[0].Address)
	defer noisy.Close()
	runPhase := func(name string, count, concurrency int, fillBatch func(index int, batch *client.Batch)) {
		harness.PrintProgress("starting the phase %s", name)
		window := harness.Runner.StartWindow()
		harness.writeBatches(noisy, count, concurrency, fillBatch)
		during := window.Stop()
		harness.RecordMetric(name+"_seconds", during.Seconds)
		harness.ExpectTimedAtMost(name+"_read_p99_ratio", during.ReadP99Ms/normal.ReadP99Ms, 2)
		harness.ExpectNoErrors(during)
	}

	value := make([]byte, 4<<20)
	_, _ = rand.Read(value) // It never fails.
	runPhase("large_values", 20, 1, func(index int, batch *client.Batch) {
		harness.Sleep(time.Second / 4)
		batch.Put(getNoisyPrefix(noisyTenantCount+index), value)
	})
	for _, kind := range []string{"retention", "default", "named"} {
		runPhase(kind+"_purges", noisyTenantCount, noisyTenantCount, func(index int, batch *client.Batch) {
			batch.DeleteRange(client.NewSpan(tuple.GetSpan(getNoisyPrefix(index))))
			if kind != "default" {
				batch.SetRetention(time.Second)
			}
			if kind == "named" {
				batch.SetPurgeName(fmt.Sprint("noisy/", index))
			}
		})
	}
}

// writeBatches writes count batches, of which concurrency are pending at once, and fails the run if any of them fails.
func (harness *Harness) writeBatches(writer *client.Client, count, concurrency int, fillBatch func(index int, batch *client.Batch)) {
	results, failures := make(chan error, concurrency), []error(nil)
	for index := range count + concurrency {
		if index >= concurrency {
			err := <-results
			if err != nil {
				failures = append(failures, err)
			}
		}
		if index < count {
			var batch client.Batch
			fillBatch(index, &batch)
			writer.WriteAsync(harness.Context, &batch, func(_ client.WriteResult, err error) { results <- err })
		}
	}
	if len(failures) > 0 {
		harness.ReportFailure("%d of %d writes failed; the first error is: %v", len(failures), count, failures[0])
	}
}
