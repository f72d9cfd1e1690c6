package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// timeline gives each file of an import its as-of time.
type timeline struct {
	*Importer
	// job is nil without --job.
	job *pb.LoadJob
	// exportedAt and defaultOrigin are those of Options, with Now resolved.
	exportedAt, defaultOrigin client.Timestamp
	// startTimestamp is zero until something needs it.
	startTimestamp client.Timestamp
}

// resolveTimes runs before any input is read, so Now precedes whatever a pipe's writer sends later.
func (importer *Importer) resolveTimes(ctx context.Context, options Options) (_ *timeline, err error) {
	resolved := &timeline{Importer: importer, exportedAt: options.ExportedAt, defaultOrigin: options.DefaultOrigin}
	// A future time would exempt every purge until then. One second allows for this machine's clock.
	clockTimestamp := client.Timestamp(importer.Routes.ClockTimestamp)
	if options.ExportedAt != Now && options.ExportedAt > clockTimestamp.Add(time.Second) {
		return nil, newInputError("--exported-at is %s, expected at most the cluster's time of %s",
			options.ExportedAt.ToTime().Format(time.RFC3339), clockTimestamp.ToTime().Format(time.RFC3339))
	}
	if options.ExportedAt > clockTimestamp || options.DefaultOrigin == Now {
		startTimestamp, err := resolved.getStartTimestamp(ctx)
		if err != nil {
			return nil, err
		}
		if options.ExportedAt > clockTimestamp {
			resolved.exportedAt = min(options.ExportedAt, startTimestamp)
			// A rerun would resolve the flag to a later time, and so revert the deletions and writes in between.
			importer.PrintNotice("To repeat or resume this import, pass --exported-at %d instead, so that later deletions and writes still apply.",
				resolved.exportedAt)
			importer.ResolvedExportedAt = resolved.exportedAt
		}
		if options.DefaultOrigin == Now {
			resolved.defaultOrigin = startTimestamp
		}
	}
	if options.JobName != "" {
		resolved.job, err = FindJob(ctx, importer.Cluster, options.JobName)
	}
	return resolved, err
}

// FindJob returns the job with the given name, or an input error if it has ended or expired.
func FindJob(ctx context.Context, cluster *client.Client, name string) (*pb.LoadJob, error) {
	jobs, err := cluster.ListLoadJobs(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(jobs, func(job *pb.LoadJob) bool { return job.Name == name })
	if index < 0 {
		return nil, newInputError("no job has the name %.200q; see 'tidemark import-job list'. A new job would have a later as-of time, "+
			"so load the files of an expired one with --exported-at", name)
	}
	return jobs[index], nil
}

// listVisibleSpans returns the keys that the user has routes for, which include all that it may write.
func (importer *Importer) listVisibleSpans() (spans []keyspan.Span) {
	for _, route := range importer.Routes.Routes {
		spans = append(spans, route.Shard.GetKeySpan())
	}
	return keyspan.Merge(spans)
}

func convertSpan(span keyspan.Span) client.Span {
	return client.Span{Start: span.Start, End: span.End, UnboundedStart: len(span.Start) == 0, UnboundedEnd: span.IsUnbounded()}
}

// getStartTimestamp returns a cutoff of all keys that the user may load: at or above every acknowledged write, and below every later one.
func (timeline *timeline) getStartTimestamp(ctx context.Context) (_ client.Timestamp, err error) {
	if timeline.startTimestamp != 0 {
		return timeline.startTimestamp, nil
	}
	timeline.startTimestamp, err = timeline.Cluster.GetLoadTimestamp(ctx)
	switch {
	case errors.Is(err, client.ErrPermissionDenied):
		err = fmt.Errorf("fix the as-of time: %w", err)
	case errors.Is(err, client.ErrCutoffTimeout):
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "a shard had no quorum within --timeout, so the as-of time is not fixed")
	}
	return timeline.startTimestamp, err
}

// openFile reads the first line of file, and decides how its rows are ordered against deletions.
func (timeline *timeline) openFile(ctx context.Context, file File, options Options) (*fileLoad, error) {
	reader, err := rowfile.NewReader(file.Source, options.IsHex)
	if err != nil {
		return nil, convertReadError(err)
	}
	exportTimestamp, err := timeline.getExportTimestamp(reader.Header)
	if err != nil {
		return nil, err
	}
	load := &fileLoad{name: file.Name, source: file.Source, reader: reader, header: reader.Header, isHex: options.IsHex, options: client.LoadOptions{
		AsOf:          cmp.Or(timeline.exportedAt, exportTimestamp, client.Timestamp(timeline.job.GetAsOf())),
		DefaultOrigin: timeline.defaultOrigin, AllowsLostDeletes: options.AllowsLostDeletes,
	}}
	if reader.Header != nil {
		load.span, _ = reader.Header.GetSpan() // NewReader has checked it.
		if exportTimestamp == 0 {
			timeline.PrintNotice("%s does not name this cluster. Rows that another cluster removed after the export are not recognized.", file.Name)
		}
	}
	if load.options.AsOf == 0 {
		load.options.FillsAbsentKeys, load.options.OmitsCoveredRows = true, options.OmitsCoveredRows
		load.options.AsOf, err = timeline.getStartTimestamp(ctx)
	}
	return load, err
}

// getExportTimestamp returns the as-of time of an export of this cluster or a predecessor, and zero for any other file.
// It fails if the export is newer than all that the recovery has kept, because nothing then orders it against the successor's writes:
// the predecessor may have run on. A lower as-of time would lower the origins, and so lose rows.
func (timeline *timeline) getExportTimestamp(header *rowfile.Header) (client.Timestamp, error) {
	routes := timeline.Routes
	if header == nil {
		return 0, nil
	} else if header.ClusterID == routes.ClusterId {
		return client.Timestamp(header.ReadTimestamp), nil
	}
	for index, endTimestamp := range routes.PredecessorEndTimestamps {
		if routes.PredecessorClusterIds[index] != header.ClusterID {
			continue
		}
		if header.ReadTimestamp > endTimestamp && timeline.exportedAt == 0 {
			return 0, newInputError("the export, of %s, is newer than the writes that 'tidemark recover' has kept, so its order against "+
				"this cluster's deletions is unknown; import it alone with --exported-at %d if that time precedes the recovery, "+
				"and otherwise with the time at which 'tidemark recover' began",
				client.Timestamp(header.ReadTimestamp).ToTime().UTC().Format(time.RFC3339), header.ReadTimestamp)
		}
		return client.Timestamp(header.ReadTimestamp), nil
	}
	return 0, nil
}
