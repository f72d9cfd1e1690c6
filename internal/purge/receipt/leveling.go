package receipt

import (
	"maps"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// levelingPass lets the directory lower the watermarks of the shards within which they differ, once their erased purges store that state.
type levelingPass struct {
	service   *Service
	isRunning bool
}

// startPass runs on the directory's leader. A failure is left to the next period.
func (pass *levelingPass) startPass() {
	directory := pass.service.options.Directory
	marks, spans := directory.ListUnlevelShards()
	if pass.isRunning || len(spans) == 0 || pass.service.isRestoring() {
		return
	}
	pass.isRunning = true
	finish := func(*pb.Error) { pass.isRunning = false }
	pass.confirmSpans(spans, marks, continueOnSuccess(finish, func() { directory.LevelWatermarks(spans, marks, finish) }))
}

// confirmSpans writes the confirmed rows of the purges that marks cover, unless the lowest watermark of each of spans does too.
func (pass *levelingPass) confirmSpans(spans []keyspan.Span, marks watermark.Map, done func(*pb.Error)) {
	if len(spans) == 0 {
		done(nil)
		return
	}
	highest, purgeIDs := marks.GetHighestIn(spans[0]), map[string]bool{}
	addPurge := func(part *shardpb.Receipt) {
		if hlc.Timestamp(part.CommitTimestamp) <= highest {
			purgeIDs[part.GetPurgeID()] = true
		}
	}
	pass.service.VisitOverlappingParts(spans[0], marks.GetLowestIn(spans[0]), addPurge, continueOnSuccess(done, func() {
		pass.confirmPurges(slices.Sorted(maps.Keys(purgeIDs)), nil, marks, continueOnSuccess(done, func() { pass.confirmSpans(spans[1:], marks, done) }))
	}))
}

// confirmPurges reads each of purgeIDs into page, because only all parts of a receipt show whether marks cover it.
func (pass *levelingPass) confirmPurges(purgeIDs []string, page []*storedReceipt, marks watermark.Map, done func(*pb.Error)) {
	switch {
	case len(purgeIDs) == 0:
		pass.service.storeStates(confirmedPrefix, page, matchCovered(marks), done)
	case len(page) == pb.MaxPreconditionCount:
		pass.confirmPurges(nil, page, marks, continueOnSuccess(done, func() { pass.confirmPurges(purgeIDs, nil, marks, done) }))
	default:
		pass.service.FindReceipt(purgeIDs[0], func(receipt *shardpb.Receipt, failure *pb.Error) {
			if receipt != nil {
				page = append(page, &storedReceipt{receipt: receipt})
			}
			continueOnSuccess(done, func() { pass.confirmPurges(purgeIDs[1:], page, marks, done) })(failure)
		})
	}
}
