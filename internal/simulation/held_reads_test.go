package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

// requireReadCode reads key 8 at timestamp in every way, on a leader and on a follower.
func (scenario *scenario) requireReadCode(expected pb.ErrorCode, user string, timestamp uint64) {
	key, span := makeKey(8), makeKeySpan(8, 9)
	for _, gateway := range scenario.machines[2:4] {
		for _, request := range []*pb.Request{
			{Get: &pb.GetRequest{Key: key, ReadTimestamp: timestamp}},
			{Get: &pb.GetRequest{Key: key, ReadTimestamp: timestamp, ReplicaNodeId: 5}},
			{Direct: true, Get: &pb.GetRequest{Key: key, ReadTimestamp: timestamp}},
			{MultiGet: &pb.MultiGetRequest{Keys: [][]byte{key}, ReadTimestamp: timestamp}},
			{Scan: &pb.ScanRequest{Span: span, ReadTimestamp: timestamp}},
			{Direct: true, Scan: &pb.ScanRequest{Span: span, ReadTimestamp: timestamp, Reverse: true}},
			{Scan: &pb.ScanRequest{Span: span, ReadTimestamp: timestamp, CountOnly: true}},
		} {
			response := scenario.serveForUser(gateway, user, request)
			require.Equal(scenario.t, expected, response.Error.GetCode(), "%v: %v", request, response)
			require.Equal(scenario.t, response.Error == nil, response.Get.GetRow() != nil || response.Scan.GetRowCount() == 1)
		}
		request := &pb.ScanVersionsRequest{Span: span, StartTimestamp: timestamp, ReadTimestamp: scenario.servePut(gateway, 9)}
		require.Equal(scenario.t, expected, scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
			gateway.node.Coordinator.ScanVersions(user, request, func(_ *pb.ScanVersionsResponse, failure *pb.Error) { done(failure) })
		}).GetCode())
	}
}

func TestHeldRowsNeedTheirOwnPermission(t *testing.T) {
	const codeSuccess, history = pb.ErrorCode_ERROR_CODE_UNSPECIFIED, 5 * time.Second
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = history, time.Hour
	})
	gateway, spans := scenario.machines[0], []*pb.Span{makeKeySpan(8, 10)}
	scenario.addToRole(gateway, &pb.Role{Name: "readers", Users: []string{"app", "exporter", "lawyer"}, ReadSpans: spans})
	createHold := func(request *pb.CreateHoldRequest, owner hold.Owner) {
		request.Span = spans[0]
		_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.Hold, *pb.Error)) {
			service.Holds.CreateHold(request, owner, done)
		})
		require.Nil(t, failure)
	}
	purgeRow := func(cutoff uint64) {
		require.Nil(t, scenario.serveWrite(gateway, &pb.WriteRequest{RangeDeletes: spans, Cutoff: cutoff}).Error)
	}

	createHold(&pb.CreateHoldRequest{Name: "case"}, hold.Owner{Principal: "lawyer"})
	beforeExport := scenario.servePut(gateway, 8)
	purgeRow(beforeExport)
	scenario.requireReadCode(codeSuccess, "app", beforeExport)
	exportHold := &pb.CreateHoldRequest{Name: "export", Timestamp: beforeExport, DurationSeconds: 300}
	exporter := hold.Owner{Principal: "exporter", IsReader: true}
	createHold(exportHold, exporter)
	duringExport := scenario.servePut(gateway, 8)
	purgeRow(duringExport)
	scenario.runFor(3 * time.Minute)
	createHold(exportHold, exporter)
	scenario.powerOffAll()
	scenario.runFor(10 * time.Second)

	scenario.requireReadCode(codeSuccess, "exporter", duringExport)
	scenario.requireReadCode(codeDenied, "exporter", beforeExport)
	createHold(&pb.CreateHoldRequest{Name: "late", DurationSeconds: 300}, hold.Owner{Principal: "lawyer"})
	for _, user := range []string{"app", "lawyer"} {
		scenario.requireReadCode(codeDenied, user, beforeExport)
		scenario.requireReadCode(codeDenied, user, duringExport)
	}
	scenario.addToRole(gateway, &pb.Role{Name: "legal", Users: []string{"lawyer"}, ReadHeldSpans: []*pb.Span{makeKeySpan(9, 10)}})
	scenario.requireReadCode(codeDenied, "lawyer", beforeExport)
	scenario.addToRole(gateway, &pb.Role{Name: "legal", Users: []string{"without-read"}, ReadHeldSpans: spans})
	scenario.requireReadCode(codeSuccess, "lawyer", beforeExport)
	scenario.requireReadCode(codeDenied, "without-read", beforeExport)
	scenario.requireReadCode(codeSuccess, "admin", beforeExport)
}
