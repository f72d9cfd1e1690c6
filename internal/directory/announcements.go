package directory

import (
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// announcements holds the hints and descriptors that the present service has received from this node. Reports do not repeat
// them while they are on their way back through the feed.
type announcements struct {
	terms, generations map[identity.ShardID]uint64
}

// acknowledge records that feed has answered report.
func (announced *announcements) acknowledge(report *directorypb.Report, feed *directorypb.Feed) {
	if feed.ServiceId != report.ServiceId {
		*announced = announcements{terms: map[identity.ShardID]uint64{}, generations: map[identity.ShardID]uint64{}}
	}
	for _, hint := range report.Hints {
		announced.terms[identity.ShardID(hint.ShardId)] = hint.Term
	}
	for _, descriptor := range report.Descriptors {
		announced.generations[descriptor.GetShardID()] = descriptor.Generation
	}
	if !feed.HasMore && len(feed.Sources) == 0 { // A busy service drops descriptors, and a complete feed shows that.
		clear(announced.generations)
	}
}
