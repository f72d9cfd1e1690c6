package shard

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestEntryIsWithinSpansOnlyIfEveryKeyIs(t *testing.T) {
	spans := []keyspan.Span{{Start: []byte("c"), End: []byte("e")}}
	isWithinSpans := func(commands ...*shardpb.Command) bool {
		var builder EntryBuilder
		for _, command := range commands {
			builder.AddCommand(command)
		}
		return IsEntryWithinSpans(raft.Entry{Term: 1, Index: 1, Data: builder.Finish(100)}, spans)
	}
	makePut := func(key []byte) *pb.WriteRequest {
		mutations := []*pb.Mutation{{Key: []byte("c"), Value: bytes.Repeat([]byte("v"), 1<<14)}, {Key: key}}
		return &pb.WriteRequest{Id: new(pb.RequestId), Mutations: mutations}
	}
	makeWrite := func(write *pb.WriteRequest) *shardpb.Command {
		return &shardpb.Command{Kind: &shardpb.Command_Write{Write: write}}
	}
	makePrepare := func(key, homeKey []byte) *shardpb.Command {
		prepare := &shardpb.Prepare{Part: makePut(key), HomeKey: homeKey, Start: spans[0].Start, End: spans[0].End, PendingTimestamp: 1}
		return &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: prepare}}
	}
	insideKey := []byte("d")
	for name, makeCommand := range map[string]func(key []byte) *shardpb.Command{
		"put": func(key []byte) *shardpb.Command { return makeWrite(makePut(key)) },
		"precondition": func(key []byte) *shardpb.Command {
			return makeWrite(&pb.WriteRequest{Precondition: &pb.Precondition{Key: key}})
		},
		"preconditions": func(key []byte) *shardpb.Command {
			return makeWrite(&pb.WriteRequest{Preconditions: []*pb.Precondition{{Key: key}}})
		},
		"range delete": func(key []byte) *shardpb.Command {
			return makeWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{{Start: []byte("c"), End: key}}})
		},
		"prepared part": func(key []byte) *shardpb.Command { return makePrepare(key, insideKey) },
		"home key":      func(key []byte) *shardpb.Command { return makePrepare(insideKey, key) },
		"load": func(key []byte) *shardpb.Command {
			return &shardpb.Command{Kind: &shardpb.Command_Load{Load: &shardpb.Load{FilterTimestamp: 1, Rows: []*pb.Row{{Key: key}}}}}
		},
		"split": func(key []byte) *shardpb.Command {
			return &shardpb.Command{Kind: &shardpb.Command_Split{Split: &shardpb.Split{Keys: [][]byte{key, spans[0].End}}}}
		},
	} {
		assert.True(t, isWithinSpans(makeCommand(insideKey)), name)
		assert.False(t, isWithinSpans(makeCommand([]byte("f"))), name)
	}
	assert.False(t, isWithinSpans(makeWrite(makePut(insideKey)), makeWrite(makePut(spans[0].End))))
	assert.False(t, isWithinSpans(&shardpb.Command{Kind: &shardpb.Command_MergeStep{MergeStep: new(shardpb.MergeStep)}}))
}
