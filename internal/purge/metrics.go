package purge

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

// GetUnheldWatermark serves the metrics collector.
func (service *Service) GetUnheldWatermark() hlc.Timestamp {
	return service.Receipts.GetUnheldWatermark()
}

// ListHolds serves the metrics collector.
func (service *Service) ListHolds() []*pb.Hold { return service.Holds.ListHolds() }

// GetRetention serves the metrics collector.
func (service *Service) GetRetention() hold.Retention { return service.Holds.GetRetention() }
