package receipt

import (
	"cmp"
	"context"
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// AddErasureTime sets the ErasedTimestamp of an erased purge. It reports false instead if the receipt has expired meanwhile,
// because the rows that show the time expire with it.
func (catalog *Catalog) AddErasureTime(ctx context.Context, purge *pb.Purge, progress *Progress) (hasReceipt bool, _ error) {
	erased, err := catalog.RecordErasureTime(ctx, purge, progress)
	if err != nil {
		return false, err
	}
	current, err := catalog.FindByID(ctx, purge.Id)
	if current != nil {
		purge.ErasedTimestamp = uint64(erased)
	}
	return current != nil, err
}

// RecordErasureTime returns a time by which purge, which progress reports as erased, was erased. The time
// is durable, and changes only if the purge returns to the state committed.
func (catalog *Catalog) RecordErasureTime(ctx context.Context, purge *pb.Purge, progress *Progress) (hlc.Timestamp, error) {
	erased, err := catalog.findErasureTime(ctx, purge, progress)
	if erased == 0 && err == nil {
		key := []byte(confirmedPrefix + purge.Id)
		_, err = catalog.ServeSystem(ctx, &pb.Request{Write: &pb.WriteRequest{
			Mutations: []*pb.Mutation{{Key: key}}, Precondition: &pb.Precondition{Key: key, IfAbsent: true},
		}})
		var failure *pb.Error
		if errors.As(err, &failure) && failure.Code != pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store the time of erasure: %s", failure.Message)
		}
		if err == nil || failure != nil { // A mark or another call may have come first.
			erased, err = catalog.findErasureTime(ctx, purge, progress)
		}
	}
	for _, regression := range progress.endedRegressions {
		if purge.CommitTimestamp > regression.ErasedThrough {
			erased = max(erased, hlc.Timestamp(regression.EndTimestamp))
		}
	}
	return erased, err
}

// findErasureTime returns the timestamp of the first row that shows the erasure of purge, or zero.
func (catalog *Catalog) findErasureTime(ctx context.Context, purge *pb.Purge, progress *Progress) (hlc.Timestamp, error) {
	confirmation, err := catalog.getRow(ctx, confirmedPrefix+purge.Id)
	if err != nil {
		return 0, err
	}
	earliest, err := catalog.findFirstMark(ctx, purge, progress.restoreTimestamp, hlc.Timestamp(confirmation.GetTimestamp()))
	if confirmation == nil && earliest != 0 && err == nil { // A confirmation may have been written between the two reads, before the mark.
		if confirmation, err = catalog.getRow(ctx, confirmedPrefix+purge.Id); confirmation != nil {
			earliest = min(earliest, hlc.Timestamp(confirmation.Timestamp))
		}
	}
	return earliest, err
}

// findFirstMark returns when watermarks that cover purge were first recorded after restoreTimestamp, before which they describe
// an empty cluster. It returns earliest, which may be zero, if there are none or they follow that.
func (catalog *Catalog) findFirstMark(ctx context.Context, purge *pb.Purge, restoreTimestamp, earliest hlc.Timestamp) (hlc.Timestamp, error) {
	before := hlc.Timestamp(purge.CommitTimestamp - 1)
	for mark, err := range catalog.scanRowsAfter(ctx, makeSpanAfter(markPrefix, before), restoreTimestamp, false, 1) {
		if err != nil {
			return 0, err
		}
		earliest = min(cmp.Or(earliest, hlc.MaxTimestamp), hlc.Timestamp(mark.Timestamp))
		break
	}
	for mark, err := range catalog.scanRowsAfter(ctx, makeSpanAfter(partialMarkPrefix, before), restoreTimestamp, false, marksPerDeadline) {
		var marks directorypb.Watermarks
		if err = cmp.Or(err, marks.UnmarshalVT(mark.GetValue())); err != nil || earliest != 0 && hlc.Timestamp(mark.Timestamp) >= earliest {
			return earliest, err
		}
		if coversPurge(marks.ToMap(), purge) {
			return hlc.Timestamp(mark.Timestamp), nil
		}
	}
	return earliest, nil
}
