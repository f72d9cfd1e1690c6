package server

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/version"
)

const metricPrefix = "tidemark_"

// operation labels a client request.
type operation uint8

const (
	operationWrite operation = iota
	operationRangeDelete
	operationGet
	operationScan
	operationGetTimestamp
	operationGetRoute
	operationMultiGet
	operationGetUsage
	operationCount
)

var operationNames = [operationCount]string{"write", "range_delete", "get", "scan", "get_timestamp", "get_route", "multi_get", "get_usage"}

// durationBounds are the upper bounds of the latency histogram, in seconds.
var durationBounds = []float64{0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10}

func getOperation(request *pb.Request) operation {
	switch {
	case request.Scan != nil:
		return operationScan
	case request.Get != nil:
		return operationGet
	case request.GetTimestamp != nil:
		return operationGetTimestamp
	case request.GetRoute != nil:
		return operationGetRoute
	case request.MultiGet != nil:
		return operationMultiGet
	case request.GetUsage != nil:
		return operationGetUsage
	case len(request.Write.GetRangeDeletes()) > 0:
		return operationRangeDelete
	}
	return operationWrite
}

// metrics holds the node's own metrics. No label depends on a key, a shard or a caller.
type metrics struct {
	registry  *prometheus.Registry
	durations [operationCount]prometheus.Observer
	failures  *prometheus.CounterVec
}

func newMetrics(server *Server) *metrics {
	result := &metrics{registry: prometheus.NewRegistry()}
	factory := promauto.With(result.registry)
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{Name: metricPrefix + "request_duration_seconds",
		Help: "Time from the arrival of a successful client request to its response.", Buckets: durationBounds}, []string{"operation"})
	for index, name := range operationNames {
		result.durations[index] = durations.WithLabelValues(name)
	}
	result.failures = factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "request_errors_total",
		Help: "Client requests that failed, including attempts that the client retries."}, []string{"operation", "code"})
	factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "build_info", Help: "Always 1.",
		ConstLabels: prometheus.Labels{"version": version.GetVersion()}}).Set(1)
	result.registry.MustRegister(&nodeCollector{server})
	return result
}

func (metrics *metrics) recordRequest(operation operation, failure *pb.Error, duration time.Duration) {
	if failure == nil {
		metrics.durations[operation].Observe(duration.Seconds())
		return
	}
	code := strings.ToLower(strings.TrimPrefix(failure.Code.String(), "ERROR_CODE_"))
	metrics.failures.WithLabelValues(operationNames[operation], code).Inc()
}

func (metrics *metrics) newHandler() http.Handler {
	process := prometheus.NewRegistry()
	process.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(prometheus.Gatherers{metrics.registry, process}, promhttp.HandlerOpts{})
}

// gatherCounters returns each sample under its name without the prefix. Label values follow the
// name after colons, and then a histogram's "count" or the upper bound of a bucket.
func (metrics *metrics) gatherCounters() (map[string]float64, error) {
	families, err := metrics.registry.Gather()
	counters := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			name := strings.TrimPrefix(family.GetName(), metricPrefix)
			for _, label := range metric.Label {
				name += ":" + label.GetValue()
			}
			if metric.Histogram == nil {
				counters[name] = metric.Counter.GetValue() + metric.Gauge.GetValue() + metric.Untyped.GetValue()
				continue
			}
			counters[name+":count"] = float64(metric.Histogram.GetSampleCount())
			for _, bucket := range metric.Histogram.Bucket {
				counters[name+":"+formatBound(bucket.GetUpperBound())] = float64(bucket.GetCumulativeCount())
			}
		}
	}
	return counters, err
}

func formatBound(bound float64) string { return strconv.FormatFloat(bound, 'g', -1, 64) }
