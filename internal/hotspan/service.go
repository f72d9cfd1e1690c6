package hotspan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
)

const (
	// maxActiveSampleCount bounds what concurrent calls add to each request.
	maxActiveSampleCount = 8
	// reportedPrefixCount is the number of prefixes of each depth that a node reports.
	reportedPrefixCount = 256
	// answerTimeout follows the period of sampling.
	answerTimeout = time.Second
)

var sampleMethod = rpc.NewMethod[pb.ListBusiestPrefixesRequest, pb.ListBusiestPrefixesResponse](170)

// Options configures a Service.
type Options struct {
	Loop     env.Loop
	Executor env.Executor
	Endpoint *rpc.Endpoint
	Random   *rand.Rand
	// ListNodes returns the nodes that may serve requests.
	ListNodes func() []identity.NodeID
	// SetObserver makes the node report each request of its shards, or none if observe is nil.
	SetObserver func(observe func(key []byte, request *pb.Request))
}

// Service samples its node's requests, and collects the samples of all nodes. It belongs to the node's loop.
type Service struct {
	options Options
	samples []*sample
}

// NewService is called before the loop runs.
func NewService(options Options) *Service {
	service := &Service{options: options}
	sampleMethod.Handle(options.Endpoint, service.sampleRequests)
	return service
}

// query is a valid request with its defaults.
type query struct {
	duration        time.Duration
	maxDepth, limit int
	separator       byte
}

func parseRequest(request *pb.ListBusiestPrefixesRequest) (query, *pb.Error) {
	milliseconds, separator := cmp.Or(request.DurationMilliseconds, 2000), cmp.Or(string(request.Separator), "/")
	switch {
	case milliseconds < 100 || milliseconds > 3000:
		return query{}, pb.NewInvalidError("duration_milliseconds is %d, expected 100 to 3000", milliseconds)
	case request.MaxDepth > 4:
		return query{}, pb.NewInvalidError("max_depth is %d, above the limit of 4", request.MaxDepth)
	case request.Limit > 100:
		return query{}, pb.NewInvalidError("limit is %d, above the limit of 100", request.Limit)
	case len(separator) != 1:
		return query{}, pb.NewInvalidError("separator has %d bytes, expected 1", len(separator))
	}
	return query{time.Duration(milliseconds) * time.Millisecond, cmp.Or(int(request.MaxDepth), 2), cmp.Or(int(request.Limit), 10), separator[0]}, nil
}

// ListBusiestPrefixes answers request from the samples of the nodes that respond.
func (service *Service) ListBusiestPrefixes(request *pb.ListBusiestPrefixesRequest, done func(*pb.ListBusiestPrefixesResponse, *pb.Error)) {
	parsed, failure := parseRequest(request)
	if failure != nil {
		done(nil, failure)
		return
	}
	nodes, table := service.options.ListNodes(), loadTable{}
	var missingIDs []uint32
	remainingCount := len(nodes) + 1
	finishOne := func() {
		remainingCount--
		if remainingCount == 0 {
			response := table.makeResponse(parsed.limit)
			response.MissingNodeIds = slices.Sorted(slices.Values(missingIDs))
			done(response, nil)
		}
	}
	for _, node := range nodes {
		sampleMethod.Call(service.options.Endpoint, node, request, parsed.duration+answerTimeout, func(part *pb.ListBusiestPrefixesResponse, _ error) {
			if part.GetTotal() == nil {
				missingIDs = append(missingIDs, uint32(node))
			}
			for _, load := range append(part.GetPrefixes(), part.GetTotal()) {
				table.addLoad(load)
			}
			finishOne()
		})
	}
	finishOne()
}

// sampleRequests responds without a total if it refuses request.
func (service *Service) sampleRequests(_ identity.NodeID, request *pb.ListBusiestPrefixesRequest, respond func(*pb.ListBusiestPrefixesResponse)) {
	options := &service.options
	parsed, failure := parseRequest(request)
	if failure != nil || len(service.samples) == maxActiveSampleCount {
		respond(&pb.ListBusiestPrefixesResponse{})
		return
	}
	started, startTime := &sample{random: options.Random}, options.Loop.GetMonotonicTime()
	service.samples = append(service.samples, started)
	options.SetObserver(service.observeRequest)
	options.Loop.Schedule(parsed.duration, func() {
		service.samples = slices.DeleteFunc(service.samples, func(active *sample) bool { return active == started })
		if len(service.samples) == 0 {
			options.SetObserver(nil)
		}
		seconds := max(options.Loop.GetMonotonicTime()-startTime, parsed.duration).Seconds()
		options.Executor.Submit(env.TaskInspect, func() {
			response := started.groupRequests(seconds, parsed.maxDepth, parsed.separator).makeResponse(reportedPrefixCount)
			options.Loop.Post(func() { respond(response) })
		})
	})
}

func (service *Service) observeRequest(key []byte, request *pb.Request) {
	for _, active := range service.samples {
		active.addRequest(key, request)
	}
}
