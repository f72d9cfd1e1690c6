package directorypb

import (
	"slices"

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
	return watermark.Map{Base: hlc.Timestamp(message.GetBase()), Lagging: convertSpans(message.GetLagging())}
}

func convertSpans(messages []*SpanWatermark) (spans []watermark.Span) {
	spans = slices.Grow(spans, len(messages))
	for _, message := range messages {
		spans = append(spans, watermark.Span{Span: message.Span.GetKeySpan(), Timestamp: hlc.Timestamp(message.Timestamp)})
	}
	return spans
}

// GetWatermarkMap returns the watermarks that all nodes have had together.
func (cluster *ClusterRecord) GetWatermarkMap() watermark.Map {
	if cluster.GetWatermarks() == nil {
		return watermark.Map{Base: hlc.Timestamp(cluster.GetErasedThrough())}
	}
	return cluster.Watermarks.ToMap()
}

// GetReachedMap returns GetWatermarkMap, raised by the leveled spans. Only an old disk is below it, and no erased purge above it.
func (cluster *ClusterRecord) GetReachedMap() watermark.Map {
	return cluster.GetWatermarkMap().RaiseSpans(convertSpans(cluster.GetLeveledSpans()))
}

// SetWatermarkMaps reverses GetWatermarkMap and GetReachedMap. The base of reached is at most that of marks.
func (cluster *ClusterRecord) SetWatermarkMaps(marks, reached watermark.Map) {
	if cluster.ErasedThrough, cluster.Watermarks = uint64(marks.GetLowest()), nil; len(marks.Lagging) > 0 {
		cluster.Watermarks = NewWatermarks(marks)
	}
	cluster.LeveledSpans = NewWatermarks(watermark.Map{Lagging: reached.ListAbove(marks)}).Lagging
}
