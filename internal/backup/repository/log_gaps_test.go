package repository

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestRunInALogGapIsLostUnlessAllItsKeysContinueWithoutIt(t *testing.T) {
	const writerID = 7
	gap := &shardpb.LogGap{StartTimestamp: 100, EndTimestamp: 200}
	makeRun := func(startKey, endKey string, start, end uint64, gaps ...*shardpb.LogGap) *backuppb.Run {
		return &backuppb.Run{
			Stream: string(MakeChangeStream(1, writerID, 1)), Span: pb.NewSpan(keyspan.Span{Start: []byte(startKey), End: []byte(endKey)}),
			StartTimestamp: start, EndTimestamp: end, LogGaps: gaps,
		}
	}
	type runs = []*backuppb.Run
	named, earlierGap := makeRun("", "m", 90, 300, gap), &shardpb.LogGap{StartTimestamp: 160, EndTimestamp: 190}
	for name, testCase := range map[string]struct {
		runs   runs
		isLost bool
	}{
		"continued":                      {runs{named, makeRun("m", "", 150, 300)}, false},
		"continued in parts":             {runs{named, makeRun("t", "", 150, 300), makeRun("m", "t", 140, 200)}, false},
		"continued in a chain":           {runs{named, makeRun("m", "", 150, 170), makeRun("m", "", 170, 300)}, false},
		"not continued":                  {runs{named}, true},
		"no run names the gap":           {runs{makeRun("m", "", 150, 300)}, true},
		"the continuation names the gap": {runs{named, makeRun("m", "", 150, 300, gap)}, true},
		"one of two names the gap":       {runs{named, makeRun("m", "", 150, 300), makeRun("t", "", 150, 300, gap)}, true},
		"keys are missing":               {runs{named, makeRun("m", "p", 150, 300), makeRun("t", "", 150, 300)}, true},
		"time is missing":                {runs{named, makeRun("m", "", 151, 300)}, true},
		"the chain ends in the gap":      {runs{named, makeRun("m", "", 150, 170)}, true},
		"the chain ends in another gap":  {runs{named, makeRun("m", "", 150, 170, earlierGap)}, true},
	} {
		ledger := &Ledger{State: &backuppb.Checkpoint{
			Summary: &backuppb.Summary{WriterClusterId: writerID}, Catalog: &backuppb.Catalog{Runs: append(testCase.runs, makeRun("m", "", 50, 150))},
		}}
		assert.Equal(t, testCase.isLost, ledger.HasLostRun(keyspan.Span{}, gap), name)
	}
}
