// Package metrics counts a node's client requests, and exports its metrics.
package metrics

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/version"
)

// NamePrefix begins the name of each of the node's metrics.
const NamePrefix = "tidemark_"

// Operation labels a client request.
type Operation uint8

// The operations of the data API.
const (
	OperationWrite Operation = iota
	OperationRangeDelete
	OperationGet
	OperationScan
	OperationGetTimestamp
	operationGetRoute
	OperationMultiGet
	OperationGetUsage
	OperationMultiScan
	operationCount
)

// OperationNames holds the label value of each Operation.
var OperationNames = [operationCount]string{
	"write", "range_delete", "get", "scan", "get_timestamp", "get_route", "multi_get", "get_usage", "multi_scan",
}

// DurationBounds are the upper bounds of the latency histogram, in seconds.
var DurationBounds = []float64{0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10}

// GetOperation returns the label of request.
func GetOperation(request *pb.Request) Operation {
	switch {
	case request.Scan != nil:
		return OperationScan
	case request.Get != nil:
		return OperationGet
	case request.GetTimestamp != nil:
		return OperationGetTimestamp
	case request.GetRoute != nil:
		return operationGetRoute
	case request.MultiGet != nil:
		return OperationMultiGet
	case request.MultiScan != nil:
		return OperationMultiScan
	case request.GetUsage != nil:
		return OperationGetUsage
	case len(request.Write.GetRangeDeletes()) > 0:
		return OperationRangeDelete
	}
	return OperationWrite
}

// Registry holds the node's own metrics. No label depends on a key, a shard or a caller.
type Registry struct {
	registry  *prometheus.Registry
	durations [operationCount]prometheus.Observer
	failures  *prometheus.CounterVec
}

// NewRegistry returns a registry with the request and build metrics.
func NewRegistry() *Registry {
	result := &Registry{registry: prometheus.NewRegistry()}
	factory := promauto.With(result.registry)
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{Name: NamePrefix + "request_duration_seconds",
		Help: "Time from the arrival of a successful client request to its response.", Buckets: DurationBounds}, []string{"operation"})
	for index, name := range OperationNames {
		result.durations[index] = durations.WithLabelValues(name)
	}
	result.failures = factory.NewCounterVec(prometheus.CounterOpts{Name: NamePrefix + "request_errors_total",
		Help: "Client requests that failed, including attempts that the client retries."}, []string{"operation", "code"})
	factory.NewGauge(prometheus.GaugeOpts{Name: NamePrefix + "build_info", Help: "Always 1.",
		ConstLabels: prometheus.Labels{"version": version.GetVersion()}}).Set(1)
	return result
}

// RecordRequest counts failure or, if that is nil, records duration.
func (metrics *Registry) RecordRequest(operation Operation, failure *pb.Error, duration time.Duration) {
	if failure == nil {
		metrics.durations[operation].Observe(duration.Seconds())
		return
	}
	code := strings.ToLower(strings.TrimPrefix(failure.Code.String(), "ERROR_CODE_"))
	if failure.IsRateLimited { // A limit that works as configured is no overload of the node.
		code = "rate_limited"
	}
	metrics.failures.WithLabelValues(OperationNames[operation], code).Inc()
}

// NewHandler returns the handler of /metrics, which adds the metrics of the process.
func (metrics *Registry) NewHandler() http.Handler {
	process := prometheus.NewRegistry()
	process.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(prometheus.Gatherers{metrics.registry, process}, promhttp.HandlerOpts{})
}

// GatherCounters returns each sample under its name without the prefix. Label values follow the
// name after colons, and then a histogram's "count" or the upper bound of a bucket.
func (metrics *Registry) GatherCounters() (map[string]float64, error) {
	families, err := metrics.registry.Gather()
	counters := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			name := strings.TrimPrefix(family.GetName(), NamePrefix)
			for _, label := range metric.Label {
				name += ":" + label.GetValue()
			}
			if metric.Histogram == nil {
				counters[name] = metric.Counter.GetValue() + metric.Gauge.GetValue() + metric.Untyped.GetValue()
				continue
			}
			counters[name+":count"] = float64(metric.Histogram.GetSampleCount())
			for _, bucket := range metric.Histogram.Bucket {
				counters[name+":"+FormatBound(bucket.GetUpperBound())] = float64(bucket.GetCumulativeCount())
			}
		}
	}
	return counters, err
}

// FormatBound returns the suffix of a histogram bucket in the result of GatherCounters.
func FormatBound(bound float64) string { return strconv.FormatFloat(bound, 'g', -1, 64) }

// GetUnaryOperation labels a request that is not decoded.
func GetUnaryOperation(request proto.Message) Operation {
	var labelled pb.Request
	labelled.Get, _ = request.(*pb.GetRequest)
	labelled.MultiGet, _ = request.(*pb.MultiGetRequest)
	labelled.MultiScan, _ = request.(*pb.MultiScanRequest)
	labelled.Scan, _ = request.(*pb.ScanRequest)
	labelled.GetTimestamp, _ = request.(*pb.GetTimestampRequest)
	return GetOperation(&labelled)
}

// AddCollector panics if collector conflicts with a registered metric.
func (metrics *Registry) AddCollector(collector prometheus.Collector) {
	metrics.registry.MustRegister(collector)
}

// ConvertBool returns 1 for true and 0 for false.
func ConvertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
