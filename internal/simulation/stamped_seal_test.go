package simulation

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

// postLayout places a post to channel 8 on the shards. machines[1] leads the keys 0 to 4, and machines[2] the keys 5 to 9.
type postLayout struct {
	// putIndex is the key of another put, or zero. homeIndex is that of a precondition, or zero.
	putIndex, homeIndex   int
	isVerified, isDivided bool
}

var postLayouts = map[string]postLayout{
	"one shard":            {putIndex: 7},
	"home":                 {putIndex: 1, homeIndex: 6},
	"participant":          {putIndex: 1, homeIndex: 2},
	"verified home":        {putIndex: 1, homeIndex: 6, isVerified: true},
	"verified participant": {homeIndex: 2, isVerified: true},
	"split in the channel": {isDivided: true},
}

func runPostLayouts(t *testing.T, script func(scenario *scenario, makePost func() *pb.WriteRequest)) {
	t.Parallel()
	for name, layout := range postLayouts {
		t.Run(name, func(t *testing.T) {
			scenario := startTwoShardScenario(t, 0)
			if layout.isDivided {
				require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
					scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.SplitShard(append(makeChannelPrefix(8), 'm'), done) })
				}))
				scenario.runFor(time.Second)
			}
			script(scenario, func() *pb.WriteRequest {
				post := &pb.WriteRequest{Mutations: []*pb.Mutation{scenario.makeStampedPut(8)}}
				if layout.putIndex != 0 {
					post.Mutations = append(post.Mutations, scenario.makePut(layout.putIndex).Mutations...)
				}
				if precondition := (&pb.Precondition{Key: makeKey(layout.homeIndex), IfAbsent: true}); layout.isVerified {
					post.Preconditions = []*pb.Precondition{precondition}
				} else if layout.homeIndex != 0 {
					post.Precondition = precondition
				}
				return post
			})
			require.NoError(t, scenario.finish().Err)
		})
	}
}

// makeChannelKey returns the key of a post to channel 8 that commits after delay.
func (scenario *scenario) makeChannelKey(delay time.Duration) []byte {
	return binary.BigEndian.AppendUint64(makeChannelPrefix(8), uint64(hlc.FromTime(scenario.world.GetWallTime()).Add(delay)))
}

func TestSealBesideAStampedKeyRefusesNoPost(t *testing.T) {
	runPostLayouts(t, func(scenario *scenario, makePost func() *pb.WriteRequest) {
		for _, span := range []keyspan.Span{
			{Start: makeChannelPrefix(8), End: scenario.makeChannelKey(-time.Minute)},
			keyspan.FromPrefix(append(makeChannelPrefix(8), "attachments/"...)),
			{Start: scenario.makeChannelKey(time.Minute), End: keyspan.FromPrefix(makeChannelPrefix(8)).End},
		} {
			scenario.requireSealChange(pb.NewSpan(span), false)
			require.Nil(scenario.t, scenario.tryWrite(makePost()), "after the seal of %v", span)
		}
	})
}

// Posts are in progress when the time reaches the seal's first key.
func TestPostsCommitBelowASealOfLaterTimestampsAndAreThenRefused(t *testing.T) {
	runPostLayouts(t, func(scenario *scenario, makePost func() *pb.WriteRequest) {
		const delay, margin = time.Second, 10 * time.Millisecond
		t, startTime := scenario.t, scenario.getTime()
		sealed := keyspan.Span{Start: scenario.makeChannelKey(delay), End: keyspan.FromPrefix(makeChannelPrefix(8)).End}
		scenario.requireSealChange(pb.NewSpan(sealed), false)
		scenario.runFor(startTime + delay - 5*margin - scenario.getTime())
		codes := map[pb.ErrorCode]int{}
		for scenario.getTime() < startTime+delay+5*margin {
			scenario.client.runWrite(makePost(), cutoffFromClient, func(failure *pb.Error) { codes[failure.GetCode()]++ })
			scenario.runFor(margin / 25)
		}
		scenario.runFor(5 * time.Second)
		require.Len(t, codes, 2, "expected commits and refusals as sealed")
		require.Positive(t, codes[pb.ErrorCode_ERROR_CODE_SEALED])
		rows := scenario.scanSpan(pb.NewSpan(keyspan.FromPrefix(makeChannelPrefix(8))))
		require.Len(t, rows, codes[pb.ErrorCode_ERROR_CODE_UNSPECIFIED])
		require.False(t, slices.ContainsFunc(rows, func(row checker.Row) bool { return sealed.ContainsKey([]byte(row.Key)) }))
	})
}

func TestUnfinishedPostDoesNotConflictWithAPreconditionBesideItsKey(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 0)
	var posts []*pb.WriteRequest
	for range 20 {
		post := scenario.makeCountedWrite(1)
		post.Preconditions = append(post.Preconditions, &pb.Precondition{Key: append(makeChannelPrefix(8), "archived"...), IfAbsent: true})
		post.Mutations = []*pb.Mutation{scenario.makeStampedPut(8)}
		posts = append(posts, post)
	}
	responses := sendAttempts(scenario.machines[1], posts...)
	scenario.waitForResponses(responses, time.Minute)
	for index, response := range responses {
		require.Nil(t, response.Error, "post %d", index)
	}
}
