package directorypb

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

// NewWatermarks returns the message form of marks.
func NewWatermarks(marks watermark.Map) *Watermarks {
	message := &Watermarks{Base: uint64(marks.Base)}
	for _, lagging := range marks.Lagging {
		message.Lagging = append(message.Lagging, &SpanWatermark{Span: pb.NewSpan(lagging.Span), Timestamp: uint64(lagging.Timestamp)})
	}
	return message
}

// ToMap reverses NewWatermarks. A nil message gives the zero Map.
func (message *Watermarks) ToMap() watermark.Map {
	marks := watermark.Map{Base: hlc.Timestamp(message.GetBase())}
	for _, lagging := range message.GetLagging() {
		marks.Lagging = append(marks.Lagging, watermark.Span{Span: lagging.Span.GetKeySpan(), Timestamp: hlc.Timestamp(lagging.Timestamp)})
	}
	return marks
}

// GetWatermarkMap returns the highest watermarks that the cluster has reached.
func (cluster *ClusterRecord) GetWatermarkMap() watermark.Map {
	if cluster.GetWatermarks() == nil {
		return watermark.Map{Base: hlc.Timestamp(cluster.GetErasedThrough())}
	}
	return cluster.Watermarks.ToMap()
}

// SetWatermarkMap reverses GetWatermarkMap.
func (cluster *ClusterRecord) SetWatermarkMap(marks watermark.Map) {
	if cluster.ErasedThrough, cluster.Watermarks = uint64(marks.GetLowest()), nil; len(marks.Lagging) > 0 {
		cluster.Watermarks = NewWatermarks(marks)
	}
}
