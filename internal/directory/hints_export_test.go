package directory

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

// ReportHints names this node as the leader of count shards that do not exist.
func (directory *Directory) ReportHints(count uint64, done func(*pb.Error)) {
	report := directory.reporter.makeReport(directory.options.Store.ListReplicas())
	for index := range count {
		report.Hints = append(report.Hints, &directorypb.LeaderHint{ShardId: 1000 + index, NodeId: report.Summary.NodeId, Term: 1})
	}
	directory.callService(&directorypb.ServiceRequest{Report: report}, callTimeout, func(response *directorypb.ServiceResponse) {
		done(response.Error)
	})
}
