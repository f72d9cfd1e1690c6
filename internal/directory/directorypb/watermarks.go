package directorypb

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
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

// GetWatermarkMap returns the watermarks that all nodes have had together.
func (cluster *ClusterRecord) GetWatermarkMap() watermark.Map {
	if cluster.GetWatermarks() == nil {
		return watermark.Map{Base: hlc.Timestamp(cluster.GetErasedThrough())}
	}
	return cluster.Watermarks.ToMap()
}

// GetReachedMap returns GetWatermarkMap, raised by the leveled spans. Only an old disk is below it, and no erased purge above it.
func (cluster *ClusterRecord) GetReachedMap() watermark.Map {
	marks := cluster.GetWatermarkMap()
	for _, leveled := range cluster.GetLeveledSpans() {
		marks = marks.RaiseSpan(leveled.Span.GetKeySpan(), hlc.Timestamp(leveled.Timestamp))
	}
	return marks
}

// HasStepIn reports whether the record's watermarks store a key of span other than its start.
func (cluster *ClusterRecord) HasStepIn(span keyspan.Span) bool {
	return cluster.GetWatermarkMap().HasStepIn(span) || cluster.GetReachedMap().HasStepIn(span)
}

// SetWatermarkMaps reverses GetWatermarkMap and GetReachedMap. The base of reached is at most that of marks.
func (cluster *ClusterRecord) SetWatermarkMaps(marks, reached watermark.Map) {
	if cluster.ErasedThrough, cluster.Watermarks = uint64(marks.GetLowest()), nil; len(marks.Lagging) > 0 {
		cluster.Watermarks = NewWatermarks(marks)
	}
	cluster.LeveledSpans = NewWatermarks(watermark.Map{Lagging: reached.ListAbove(marks)}).Lagging
}
