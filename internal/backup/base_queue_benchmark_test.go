package backup

import (
	"encoding/binary"
	"testing"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
)

// BenchmarkOrderOfALargeQueue is the largest part of a plan on the loop of the directory's leader.
func BenchmarkOrderOfALargeQueue(b *testing.B) {
	var requests []*backuppb.WorkRequest
	for index := range uint32(100_000) {
		span := &pb.Span{Start: binary.BigEndian.AppendUint32(nil, index), End: binary.BigEndian.AppendUint32(nil, index+1)}
		requests = append(requests, &backuppb.WorkRequest{WriteBase: &backuppb.Run{Span: span}})
	}
	previous := orderBaseRequests(requests, nil, nil)
	for b.Loop() {
		sortByBaseAge(requests, nil)
		orderBaseRequests(requests, previous, nil)
	}
}
