package receipt

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// ReadExpiryBound calls done with the highest commit timestamp of a receipt that may have expired before the call.
func (service *Service) ReadExpiryBound(done func(hlc.Timestamp, *pb.Error)) {
	service.getRow(expiredKey, func(row *pb.Row, failure *pb.Error) {
		bounds := parseExpiryBounds(row)
		done(max(bounds.complete, bounds.partial), failure)
	})
}
