package backup

import (
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// This file serves only cluster versions below version.StoredReceiptStates, whose attachment stores watermarks with spans.

// encodeWatermarks returns a lower bound of marks that takes at most a quarter of a setting.
func encodeWatermarks(marks watermark.Map) *directorypb.Watermarks {
	for _, bound := range []watermark.Map{marks, marks.Coarsen()} {
		if encoded := directorypb.NewWatermarks(bound); encoded.SizeVT() <= directory.MaxSettingBytes/4 {
			return encoded
		}
	}
	return directorypb.NewWatermarks(watermark.Map{Base: marks.GetLowest()})
}
