package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
)

func (scenario *scenario) setRateLimit(span *pb.Span, rowsPerSecond uint64) {
	gateway, request := scenario.machines[0], &pb.SetRateLimitRequest{Limit: &pb.RateLimit{Span: span, RowsPerSecond: rowsPerSecond}}
	require.Nil(scenario.t, scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
		gateway.node.RateLimits.SetLimit("", request, func(_ *pb.RateLimitList, failure *pb.Error) { done(failure) })
	}))
	scenario.runFor(5 * time.Second)
}

// measureRowRate sends 100 requests per second to each gateway, and returns the rows per second that are served after a warm-up.
func (scenario *scenario) measureRowRate(gateways []*machine, makeRequest func(index int) *pb.Request) float64 {
	const warmUpSeconds, measuredSeconds, requestsPerSecond = 10, 10, 100
	rowCount := 0
	for index := range (warmUpSeconds + measuredSeconds) * requestsPerSecond {
		if index == warmUpSeconds*requestsPerSecond {
			rowCount = 0
		}
		for _, gateway := range gateways {
			gateway.process.Post(func() {
				gateway.node.Serve(makeRequest(index), func(response *pb.Response) {
					if response.Error == nil {
						rowCount += max(int(response.Scan.GetRowCount()), 1)
					}
				})
			})
		}
		scenario.runFor(time.Second / requestsPerSecond)
	}
	return float64(rowCount) / measuredSeconds
}

func TestRateLimitHoldsAcrossNodesAndShards(t *testing.T) {
	t.Parallel()
	const rowsPerSecond = 60
	scenario := startTwoShardScenario(t, 1)
	for _, keyIndex := range []int{1, 2, 3, 8} {
		scenario.servePut(scenario.machines[0], keyIndex)
	}
	scenario.setRateLimit(makeKeySpan(1, 9), rowsPerSecond)
	getRow := func(index int) *pb.Request { return &pb.Request{Get: &pb.GetRequest{Key: makeKey(1 + index%8)}} }
	scanRows := func(int) *pb.Request { return &pb.Request{Scan: &pb.ScanRequest{Span: makeKeySpan(1, 4), Limit: 10}} }
	getOtherRow := func(int) *pb.Request { return &pb.Request{Get: &pb.GetRequest{Key: makeKey(9)}} }
	require.InEpsilon(t, rowsPerSecond, scenario.measureRowRate(scenario.machines, getRow), 0.05)
	require.InEpsilon(t, rowsPerSecond, scenario.measureRowRate(scenario.machines[4:], getRow), 0.05)
	require.InEpsilon(t, rowsPerSecond, scenario.measureRowRate(scenario.machines, scanRows), 0.05)
	require.InEpsilon(t, 100, scenario.measureRowRate(scenario.machines[:1], getOtherRow), 0.05)
	scenario.isolateMachines(scenario.machines[1]) // It has had the cluster's bucket.
	require.InEpsilon(t, rowsPerSecond, scenario.measureRowRate(scenario.machines[2:], getRow), 0.05)
}

func TestWritesUnderARateLimitWaitAndApplyOnce(t *testing.T) {
	runScenario(t, func(*parameters) {}, func(scenario *scenario) {
		scenario.setRateLimit(makeKeySpan(1, 2), 5)
		scenario.putKey(1, 30)
		var refusedCount uint64
		for _, target := range scenario.machines {
			refusedCount += target.node.RateLimits.GetStats().RefusedCount
		}
		require.Positive(scenario.t, refusedCount)
	})
}
