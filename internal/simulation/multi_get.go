package simulation

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
)

func (cluster *cluster) drawMultiGet() *pb.MultiGetRequest {
	request := &pb.MultiGetRequest{Strict: cluster.random.IntN(3) == 0}
	for range drawElement(cluster.random, 1, 2, 4, 12) {
		request.Keys = append(request.Keys, cluster.drawKey())
	}
	// The keys of the latest write test its atomicity, and its visibility once it is acknowledged.
	if writes := cluster.history.writes; len(writes) > 0 && cluster.random.IntN(2) == 0 {
		for _, mutation := range writes[len(writes)-1].Mutations {
			request.Keys = append(request.Keys, []byte(mutation.Key))
		}
	}
	if cluster.random.IntN(3) == 0 {
		request.ReadTimestamp = cluster.drawTimestamp()
	}
	return request
}

// runMultiRead makes request, or a multi-scan of its keys. The number of earlier writes selects the form.
// An unordered multi-get has no timestamp for each key, which the checker needs.
func (client *client) runMultiRead(request *pb.MultiGetRequest) {
	if form := len(client.cluster.history.writes) % 8; form < 3 && !request.Strict {
		client.runMultiScan(request, form == 0)
	} else {
		client.runMultiGet(request)
	}
}

// runMultiGet makes one multi-get, and records it as a read of each key at the response's timestamp.
func (client *client) runMultiGet(request *pb.MultiGetRequest) {
	cluster, history := client.cluster, &client.cluster.history
	whole := checker.Read{StartTime: cluster.getTime(), Timestamp: request.ReadTimestamp, IsLatest: request.ReadTimestamp == 0}
	whole.SessionID = client.session.id
	history.activeCount++
	client.startCall(&pb.Request{MultiGet: request}, cluster.getTime()+client.timeout, func(response *pb.Response) {
		history.activeCount--
		if cluster.countOutcome("multi-get", response.Error); response.Error != nil {
			return
		}
		if err := addPage(&whole, response); err != nil {
			cluster.reportFailure("multi-get of %q: %v", request.Keys, err)
		}
		rows, keys := whole.Rows, slices.CompactFunc(slices.SortedFunc(slices.Values(request.Keys), bytes.Compare), bytes.Equal)
		for index, key := range keys {
			record := whole
			if record.IsStrict = index == 0 && whole.IsLatest; record.IsStrict {
				for _, other := range keys[1:] {
					record.OtherSpans = append(record.OtherSpans, checker.NewKeySpan(string(other)))
				}
			}
			record.Span, record.Rows, record.EndTime = checker.NewKeySpan(string(key)), nil, cluster.getTime()
			if len(rows) > 0 && rows[0].Key == string(key) {
				record.Rows, rows = rows[:1], rows[1:]
			}
			history.reads = append(history.reads, record)
		}
		if len(rows) > 0 {
			cluster.reportFailure("multi-get of %q: key %q is repeated, out of order or not requested", request.Keys, rows[0].Key)
		}
	})
}
