package cli

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
)

// writeVersions writes the remaining versions, by key and then newest first.
func (export *exporter) writeVersions(ctx context.Context) error {
	request := &pb.ScanVersionsRequest{
		Span: pb.NewSpan(export.remaining), StartTimestamp: export.header.StartTimestamp, ReadTimestamp: export.header.ReadTimestamp,
		OlderThan: export.olderThan,
	}
	for request != nil {
		page, err := export.cluster.ScanVersions(ctx, request)
		if err != nil {
			return err
		}
		for _, version := range page.Versions {
			line := &rowfile.Line{
				Timestamp: version.Timestamp, LoadedTimestamp: version.LoadedTimestamp,
				DeletedTimestamp: version.DeletedTimestamp, OverwrittenTimestamp: version.OverwrittenTimestamp,
			}
			if err := export.writeRow(line, version.Key, version.Value); err != nil {
				return err
			}
		}
		if request = page.NextRequest; request != nil {
			if err := export.finishPage(ctx, request.Span.Start); err != nil {
				return err
			}
		}
	}
	return nil
}
