package service

import (
	"encoding/binary"
	"testing"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

// newLaggingMap has spanCount separate spans at timestamp.
func newLaggingMap(spanCount uint32, timestamp hlc.Timestamp) watermark.Map {
	marks := watermark.Map{Base: 100}
	for index := range spanCount {
		span := keyspan.Span{Start: binary.BigEndian.AppendUint32(nil, 2*index), End: binary.BigEndian.AppendUint32(nil, 2*index+1)}
		marks.Lagging = append(marks.Lagging, watermark.Span{Span: span, Timestamp: timestamp})
	}
	return marks
}

// newLeveledRecord has spanCount lagging spans, a tenth of which are leveled.
func newLeveledRecord(spanCount uint32) *directorypb.ClusterRecord {
	cluster, marks := new(directorypb.ClusterRecord), newLaggingMap(spanCount, 10)
	reached := marks
	for _, span := range newLaggingMap(spanCount/10, 20).Lagging {
		reached = reached.RaiseSpan(span.Span, span.Timestamp)
	}
	cluster.SetWatermarkMaps(marks, reached)
	return cluster
}

func BenchmarkReachedMapOfManySpans(b *testing.B) {
	cluster := newLeveledRecord(1000)
	for b.Loop() {
		cluster.GetReachedMap()
	}
}

func BenchmarkRegressionCheckOfAReport(b *testing.B) {
	assumed, reported := newLeveledRecord(1000).GetReachedMap(), newLaggingMap(10, 30)
	for b.Loop() {
		reported.GetLowestBelow(assumed)
	}
}
