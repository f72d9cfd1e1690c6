package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wilvane/tidemark/internal/security"
)

// nodeSample holds a node's metrics at one time, by name and labels.
type nodeSample struct {
	time   time.Time
	values map[string]float64
}

// nodeInterval holds the increases of a node's metrics between two samples.
type nodeInterval struct {
	Address   string             `json:"address"`
	Seconds   float64            `json:"seconds"`
	Increases map[string]float64 `json:"increases"`
	// TableBytes is that of the last sample.
	TableBytes float64 `json:"table_bytes"`
}

// getRate returns the increase of a metric per second.
func (interval nodeInterval) getRate(name string) float64 {
	return interval.Increases[name] / interval.Seconds
}

// sumIntervals returns the totals of all nodes, over the mean of their durations.
func sumIntervals(intervals []nodeInterval) nodeInterval {
	total := nodeInterval{Increases: map[string]float64{}}
	for _, interval := range intervals {
		total.Seconds += interval.Seconds / float64(len(intervals))
		total.TableBytes += interval.TableBytes
		for name, increase := range interval.Increases {
			total.Increases[name] += increase
		}
	}
	return total
}

// parseMetrics returns the values of a Prometheus exposition.
func parseMetrics(exposition string) map[string]float64 {
	values := map[string]float64{}
	for line := range strings.Lines(exposition) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[strings.TrimPrefix(name, "tidemark_")] = value
		}
	}
	return values
}

// nodeSampler reads the metrics of all nodes at the start and the end of the measured time.
type nodeSampler struct {
	nodes  []node
	client *http.Client
	scheme string
	// samples has the successful ones of each node.
	samples [][]nodeSample
}

// newNodeSampler uses TLS unless certificateDirectory is empty.
func newNodeSampler(nodes []node, certificateDirectory string) (_ *nodeSampler, err error) {
	transport := &http.Transport{DisableKeepAlives: true}
	sampler := &nodeSampler{nodes, &http.Client{Timeout: 10 * time.Second, Transport: transport}, "http", make([][]nodeSample, len(nodes))}
	if certificateDirectory != "" {
		sampler.scheme = "https"
		transport.TLSClientConfig, err = security.LoadClientConfig(certificateDirectory, cmp.Or(os.Getenv("TIDEMARK_USER"), "admin"))
	}
	return sampler, err
}

func (sampler *nodeSampler) fetchMetrics(ctx context.Context, address string) (map[string]float64, error) {
	exposition, err := sampler.fetchPage(ctx, address, "/metrics")
	return parseMetrics(string(exposition)), err
}

func (sampler *nodeSampler) fetchPage(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, sampler.scheme+"://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := sampler.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

func (sampler *nodeSampler) sampleNodes(ctx context.Context) {
	var group sync.WaitGroup
	for index, node := range sampler.nodes {
		group.Go(func() {
			values, err := sampler.fetchMetrics(ctx, node.Address)
			if err == nil && node.ProcessID != 0 && runtime.GOOS == "linux" {
				err = addProcessCounters(values, node.ProcessID)
			}
			if err != nil {
				log.Printf("the figures of the nodes leave out %s: %v", node.Address, err)
				return
			}
			sampler.samples[index] = append(sampler.samples[index], nodeSample{time.Now(), values})
		})
	}
	group.Wait()
}

// listIntervals leaves out the nodes that lack a sample.
func (sampler *nodeSampler) listIntervals() (intervals []nodeInterval) {
	for index, samples := range sampler.samples {
		if len(samples) == 2 {
			intervals = append(intervals, subtractSamples(sampler.nodes[index].Address, samples[0], samples[1]))
		}
	}
	return intervals
}

func subtractSamples(address string, first, last nodeSample) nodeInterval {
	interval := nodeInterval{address, last.time.Sub(first.time).Seconds(), map[string]float64{}, last.values["store_engine_table_bytes"]}
	for name, value := range last.values {
		// JSON has no infinity, and a gauge may not be a number.
		if increase := value - first.values[name]; increase > 0 && !math.IsInf(increase, 0) {
			interval.Increases[name] = increase
		}
	}
	return interval
}
