package simulation

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
)

// In one of admissionSeedDivisor seeds, each window of a node holds smallAdmissionLimit requests, and one request in
// shortTimeoutPeriod has shortRequestTimeout. Requests then queue, change their order and expire, on gateways and on leaders.
const (
	admissionStream, admissionSeedDivisor   = 125, 4
	smallAdmissionLimit, shortTimeoutPeriod = 2, 5
	shortRequestTimeout                     = 3 * time.Millisecond
)

// admitRequest passes a client's request to the node of target, as its server does.
func (cluster *cluster) admitRequest(target *machine, request *pb.Request, respond func(*pb.Response)) {
	if cluster.maxAdmissionLimit != 0 && target.requestCount%shortTimeoutPeriod == 0 {
		request.SetTimeout(shortRequestTimeout)
	}
	source, byteCount := &admission.Source{ID: request.Write.GetId().GetClientId()}, admission.GetRequestBytes(request.SizeVT(), 0)
	target.node.Admission.Serve(source, request, byteCount, respond, func(request *pb.Request, respond func(*pb.Response)) {
		cluster.serveThroughGate(target, request, respond)
	})
}

func (counts Counts) addAdmission(stats admission.Stats) {
	counts.Add(Counts{
		"admission: queued requests": stats.Small.QueuedCount, "admission: expired requests": stats.Small.ExpiredCount,
		"admission: queued purges": stats.Purge.QueuedCount,
	})
}
