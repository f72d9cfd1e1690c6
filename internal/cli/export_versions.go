package cli

import (
	"context"
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// writeVersions writes the remaining versions, by key and then newest first.
func (export *exporter) writeVersions(ctx context.Context) error {
	request := &pb.ScanVersionsRequest{Span: pb.NewSpan(export.remaining), ReadTimestamp: export.header.ReadTimestamp, OlderThan: export.olderThan}
	for request != nil {
		page, err := export.readVersionPage(ctx, request)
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

// readVersionPage reads the page of request from the GC threshold of its shard, which a refusal reports. It changes request.
// The threshold may advance to the header's start timestamp, where the export's hold stops it.
func (export *exporter) readVersionPage(ctx context.Context, request *pb.ScanVersionsRequest) (*pb.ScanVersionsResponse, error) {
	request.StartTimestamp = uint64(hlc.MinValidTimestamp)
	for {
		if request.OlderThan != 0 && request.OlderThan <= request.StartTimestamp { // No read returns an older version of the first key.
			request.Span.Start, request.OlderThan = keyspan.GetSuccessor(request.Span.Start), 0
			return export.readVersionPage(ctx, request) // The next key may begin another shard.
		}
		if request.Span.GetKeySpan().IsEmpty() {
			return &pb.ScanVersionsResponse{}, nil
		}
		page, err := export.cluster.ScanVersions(ctx, request)
		var refusal *client.Error
		if !errors.Is(err, client.ErrBelowGCThreshold) || !errors.As(err, &refusal) {
			return page, err
		}
		startTimestamp := min(uint64(refusal.Timestamp), export.header.StartTimestamp)
		if startTimestamp <= request.StartTimestamp {
			return nil, err
		}
		request.StartTimestamp = startTimestamp
	}
}
