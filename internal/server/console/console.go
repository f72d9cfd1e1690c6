// Package console serves the read-only web page of a cluster.
package console

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/server/admin"
	"github.com/wilvane/tidemark/internal/server/metrics"
	"github.com/wilvane/tidemark/tuple"
)

//go:embed static/index.html static/console.js static/console.css
var consoleFiles embed.FS

const (
	// consoleInterval is the shortest time between two queries of the cluster, whatever the number of viewers.
	consoleInterval = 1500 * time.Millisecond
	// consoleHistory is the period that the charts show.
	consoleHistory = 5 * time.Minute
	// consoleRowCount bounds the lists of shards and purges.
	consoleRowCount = 10
)

// console serves the read-only page. It queries the cluster only while someone has the page open.
type console struct {
	server *admin.Server

	mutex sync.Mutex
	// previous is the last status, taken at sampleTime, and encodedState the response made from it.
	previous     *pb.ClusterStatus
	sampleTime   time.Time
	encodedState []byte
	points       []chartPoint
	overdue      overdueScan
}

// consoleState is what the page shows.
type consoleState struct {
	ClusterID             uint64           `json:"cluster_id,string"`
	NodeID                uint32           `json:"node_id"`
	Verdict               pb.Verdict       `json:"verdict"`
	Reason                string           `json:"reason"`
	ToleratedFailureCount uint32           `json:"tolerated_failure_count"`
	ShardCount            uint32           `json:"shard_count"`
	UnavailableCount      uint32           `json:"unavailable_shard_count"`
	UnderReplicatedCount  uint32           `json:"under_replicated_shard_count"`
	DirectoryProblem      string           `json:"directory_problem"`
	Nodes                 []consoleNode    `json:"nodes"`
	Problems              []consoleProblem `json:"problems"`
	HotShards             []consoleShard   `json:"hot_shards"`
	Points                []chartPoint     `json:"points"`
	BackupAge             string           `json:"backup_age"`
	Feeds                 string           `json:"feeds"`
	Warnings              []string         `json:"warnings"`
	// HasCurrentPoint is false if the last of Points is from before a time in which nobody watched.
	HasCurrentPoint bool `json:"has_current_point"`
	// A list of holds or purges is nil if it could not be read.
	Holds         []consoleHold     `json:"holds"`
	RecentPurges  *consolePurgeList `json:"recent_purges"`
	OverduePurges *consolePurgeList `json:"overdue_purges"`
	// Seals is nil if a shard did not answer.
	Seals *consoleSealList `json:"seals"`
	// ErasedThrough is the cluster's erasure watermark in Unix milliseconds, or zero.
	ErasedThrough int64 `json:"erased_through"`
}

type consoleNode struct {
	ID                 uint32 `json:"id"`
	Address            string `json:"address"`
	Zone               string `json:"zone"`
	State              string `json:"state"`
	Version            string `json:"version"`
	ReplicaCount       uint32 `json:"replica_count"`
	LeaderCount        uint32 `json:"leader_count"`
	StoredBytes        uint64 `json:"stored_bytes"`
	ResidentBytes      uint64 `json:"resident_bytes"`
	DiskAvailableBytes uint64 `json:"disk_available_bytes"`
	// CoreCount is nil until the process has been sampled twice.
	CoreCount *float64 `json:"core_count"`
}

type consoleShard struct {
	ID           uint64 `json:"id"`
	Span         string `json:"span"`
	LeaderNodeID uint32 `json:"leader_node_id"`
	// StoredBytes and RequestRate are nil if unknown.
	StoredBytes *uint64  `json:"stored_bytes"`
	RequestRate *float64 `json:"request_rate"`
}

// consoleProblem is a group of shards with the same problem.
type consoleProblem struct {
	ShardCount  int    `json:"shard_count"`
	FirstSpan   string `json:"first_span"`
	IsAvailable bool   `json:"is_available"`
	Explanation string `json:"explanation"`
}

// chartPoint covers the time since the previous point. A latency is nil if there was no request.
type chartPoint struct {
	UnixMilliseconds int64    `json:"time"`
	WriteRate        float64  `json:"write_rate"`
	ReadRate         float64  `json:"read_rate"`
	WriteP99Seconds  *float64 `json:"write_p99"`
	ReadP99Seconds   *float64 `json:"read_p99"`
}

// RegisterPages adds the console's handlers to pages. The caller authorizes their requests.
func RegisterPages(pages *http.ServeMux, server *admin.Server) {
	files, _ := fs.Sub(consoleFiles, "static")
	fileServer := http.FileServerFS(files)
	pages.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		fileServer.ServeHTTP(writer, request)
	})
	console := &console{server: server}
	pages.HandleFunc("GET /console/purges", console.servePurgeSearch)
	pages.HandleFunc("GET /console/state", func(writer http.ResponseWriter, request *http.Request) {
		encodedState, err := console.getState(request.Context())
		writeConsoleResponse(writer, encodedState, err)
	})
}

func writeConsoleResponse(writer http.ResponseWriter, encoded []byte, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = writer.Write(encoded)
}

func (console *console) getState(ctx context.Context) ([]byte, error) {
	console.mutex.Lock()
	defer console.mutex.Unlock()
	if time.Since(console.sampleTime) < consoleInterval {
		return console.encodedState, nil
	}
	now := time.Now()
	cluster, err := console.server.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{IncludeHealthyShards: true, IncludeCounters: true})
	if err != nil {
		return nil, err
	}
	const maxSampleGap = 15 * time.Second
	elapsed := now.Sub(console.sampleTime)
	if elapsed > maxSampleGap {
		console.previous = nil
	}
	state, point := describeCluster(cluster, console.previous, elapsed)
	if console.previous != nil {
		point.UnixMilliseconds = now.UnixMilli()
		console.points = append(console.points, point)
	}
	console.points = slices.DeleteFunc(console.points, func(point chartPoint) bool {
		return point.UnixMilliseconds < now.Add(-consoleHistory).UnixMilli()
	})
	state.Points = console.points
	if err := console.addPurges(ctx, state); err != nil {
		return nil, err
	}
	console.previous, console.sampleTime = cluster, now
	console.encodedState, err = json.Marshal(state)
	return console.encodedState, err
}

// describeCluster computes rates from the difference to previous, which may be nil.
func describeCluster(cluster, previous *pb.ClusterStatus, elapsed time.Duration) (*consoleState, chartPoint) {
	state := &consoleState{ClusterID: cluster.ClusterId, NodeID: cluster.NodeId,
		ToleratedFailureCount: cluster.ToleratedFailureCount, ShardCount: cluster.ShardCount,
		UnavailableCount: cluster.UnavailableShardCount, UnderReplicatedCount: cluster.UnderReplicatedShardCount,
		Warnings: cluster.Warnings, HasCurrentPoint: previous != nil,
		BackupAge: cluster.DescribeBackupAge(), Feeds: cluster.DescribeFeeds()}
	state.Verdict, state.Reason = cluster.GetVerdict()
	if !cluster.Directory.IsAvailable {
		state.DirectoryProblem = cluster.Directory.Explanation
	}
	previousNodes := map[uint64]*pb.NodeStatus{}
	for _, node := range previous.GetNodes() {
		previousNodes[node.BootId] = node
	}
	increases := map[string]float64{}
	for _, node := range cluster.Nodes {
		row := consoleNode{ID: node.NodeId, Address: node.Address, Zone: node.Zone, State: node.DescribeState(), Version: node.Version,
			ReplicaCount: node.ReplicaCount, LeaderCount: node.LeaderCount, StoredBytes: node.StoredBytes,
			ResidentBytes: node.ResidentBytes, DiskAvailableBytes: node.DiskAvailableBytes}
		if earlier := previousNodes[node.BootId]; earlier != nil && earlier.Error == "" && node.Error == "" {
			row.CoreCount = new(float64(node.CpuNanoseconds-earlier.CpuNanoseconds) / float64(elapsed))
			for name, value := range node.Counters {
				increases[name] += value - earlier.Counters[name]
			}
		}
		state.Nodes = append(state.Nodes, row)
	}
	groups := cluster.GroupProblemShards()
	for _, shards := range groups[:min(len(groups), consoleRowCount)] {
		first := shards[0]
		state.Problems = append(state.Problems,
			consoleProblem{len(shards), describeSpan(first.Route.Shard.GetKeySpan()), first.IsAvailable, first.Explanation})
	}
	state.HotShards = listHotShards(cluster, previous, elapsed)
	writeCount, writeP99 := summarizeLatency(increases, metrics.OperationWrite, metrics.OperationRangeDelete)
	readCount, readP99 := summarizeLatency(increases, metrics.OperationGet, metrics.OperationMultiGet, metrics.OperationScan, metrics.OperationMultiScan)
	return state, chartPoint{WriteRate: writeCount / elapsed.Seconds(), ReadRate: readCount / elapsed.Seconds(),
		WriteP99Seconds: writeP99, ReadP99Seconds: readP99}
}

// shardSample is the sum of the request counts of a shard's replicas.
type shardSample struct {
	requestCount uint64
	// bootIDs has the process of each replica that contributed, by replica ID. Only samples with the same ones can be subtracted.
	bootIDs map[uint64]uint64
}

func sampleShards(cluster *pb.ClusterStatus) map[uint64]shardSample {
	bootIDs, samples := map[uint32]uint64{}, map[uint64]shardSample{}
	for _, node := range cluster.GetNodes() {
		if node.Error == "" {
			bootIDs[node.NodeId] = node.BootId
		}
	}
	for _, shard := range cluster.GetShards() {
		sample := shardSample{shard.RequestCount, map[uint64]uint64{}}
		for _, replica := range shard.Route.Shard.Replicas {
			nodeID := uint32(replica.GetNode())
			if bootID, answers := bootIDs[nodeID]; answers && !slices.Contains(shard.MissingNodeIds, nodeID) {
				sample.bootIDs[replica.Id] = bootID
			}
		}
		if len(sample.bootIDs) > 0 {
			samples[shard.Route.Shard.Id] = sample
		}
	}
	return samples
}

func listHotShards(cluster, previous *pb.ClusterStatus, elapsed time.Duration) (hot []consoleShard) {
	samples, previousSamples := sampleShards(cluster), sampleShards(previous)
	rates := map[uint64]float64{}
	wasListed := map[uint64]bool{}
	for _, shard := range previous.GetShards() {
		wasListed[shard.Route.Shard.Id] = true
	}
	for id, sample := range samples {
		earlier, isNew := previousSamples[id], len(wasListed) > 0 && !wasListed[id] // The child of a split counts from zero.
		if isNew || maps.Equal(earlier.bootIDs, sample.bootIDs) && earlier.requestCount <= sample.requestCount {
			rates[id] = float64(sample.requestCount-earlier.requestCount) / elapsed.Seconds()
		}
	}
	shards := slices.SortedStableFunc(slices.Values(cluster.Shards), func(left, right *pb.ShardStatus) int {
		return cmp.Compare(rates[right.Route.Shard.Id], rates[left.Route.Shard.Id])
	})
	for _, shard := range shards[:min(len(shards), consoleRowCount)] {
		descriptor := shard.Route.Shard
		row := consoleShard{ID: descriptor.Id, Span: describeSpan(descriptor.GetKeySpan()), LeaderNodeID: shard.Route.LeaderNodeId}
		if _, isKnown := samples[descriptor.Id]; isKnown {
			row.StoredBytes = &shard.StoredBytes
		}
		if rate, isKnown := rates[descriptor.Id]; isKnown {
			row.RequestRate = &rate
		}
		hot = append(hot, row)
	}
	return hot
}

// summarizeLatency returns the number of requests, and their 99th percentile by linear
// interpolation within its histogram bucket.
func summarizeLatency(increases map[string]float64, operations ...metrics.Operation) (requestCount float64, p99Seconds *float64) {
	sumBucket := func(bucket string) (sum float64) {
		for _, operation := range operations {
			sum += increases["request_duration_seconds:"+metrics.OperationNames[operation]+":"+bucket]
		}
		return sum
	}
	if requestCount = sumBucket("count"); requestCount == 0 {
		return 0, nil
	}
	var lowerBound, lowerCount float64
	for _, bound := range metrics.DurationBounds {
		count := sumBucket(metrics.FormatBound(bound))
		if rank := 0.99 * requestCount; count >= rank {
			return requestCount, new(lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount))
		}
		lowerBound, lowerCount = bound, count
	}
	return requestCount, &lowerBound
}

func describeSpan(span keyspan.Span) string {
	text, hasTuple := tuple.DescribeSpan(span.Start, span.End)
	if !hasTuple && len(span.Start) > 0 && span.Equal(keyspan.FromPrefix(span.Start)) {
		return "prefix " + strconv.Quote(string(span.Start))
	}
	return text
}

// escapeLabel quotes text if it has characters that are not printable, or could pass for the result of that.
func escapeLabel(text string) string {
	if strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}
