package replica

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// fakeResources refuses with the name of each check in failing.
type fakeResources struct {
	failing   []string
	isCharged bool
}

func (fake *fakeResources) runCheck(name string) *pb.Error {
	if slices.Contains(fake.failing, name) {
		return &pb.Error{Message: name}
	}
	return nil
}

func (fake *fakeResources) checkMerge(candidate) *pb.Error            { return fake.runCheck("merge") }
func (fake *fakeResources) checkRequestID(candidate) *pb.Error        { return fake.runCheck("ID") }
func (fake *fakeResources) checkDiskSpace(*pb.WriteRequest) *pb.Error { return fake.runCheck("disk") }

func (fake *fakeResources) chargeMemory(*pb.WriteRequest, bool) *pb.Error {
	fake.isCharged = fake.runCheck("memory") == nil
	return fake.runCheck("memory")
}

func TestRefusals(t *testing.T) {
	makePut := func(key string) *pb.WriteRequest {
		return &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(key)}}}
	}
	makeLoad := func(lastKey string) candidate {
		load := &shardpb.Load{FilterTimestamp: 10, Rows: []*pb.Row{{Key: []byte("b")}, {Key: []byte(lastKey)}}}
		return candidate{command: &shardpb.Command{Kind: &shardpb.Command_Load{Load: load}}, load: load}
	}
	put, crossShard := candidate{write: makePut("b")}, candidate{write: makePut("b"), isCrossShard: true}
	prepare := candidate{command: &shardpb.Command{
		Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{PendingTimestamp: 10, Part: makePut("b")}},
	}}
	resolve := candidate{command: &shardpb.Command{Kind: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{}}}}
	for name, test := range map[string]struct {
		next    candidate
		view    leaderView
		shardID identity.ShardID
		failing []string
		// expected is a part of the refusal's message, or empty.
		expected string
	}{
		"put at the limit":          {next: put, view: leaderView{proposalBytes: 100, crossShardCount: maxCrossShardCount}},
		"put above the limit":       {next: put, view: leaderView{proposalBytes: 101}, failing: []string{"disk"}, expected: "101 bytes"},
		"put with paused applies":   {next: put, view: leaderView{isApplyPaused: true}, expected: "overloaded"},
		"put during a merge":        {next: put, view: leaderView{isApplyPaused: true}, failing: []string{"merge"}, expected: "merge"},
		"put on a full disk":        {next: put, failing: []string{"disk", "ID"}, expected: "disk"},
		"put with an old ID":        {next: put, failing: []string{"ID", "memory"}, expected: "ID"},
		"put without memory":        {next: put, failing: []string{"memory"}, expected: "memory"},
		"possible retry":            {next: candidate{write: put.write, isProvisional: true}, failing: []string{"ID", "memory"}},
		"system put under load":     {next: put, shardID: 1, view: leaderView{isApplyPaused: true}, failing: []string{"disk"}},
		"foreign home key":          {next: candidate{write: makePut("x"), isCrossShard: true}, expected: "home key"},
		"last cross-shard write":    {next: crossShard, view: leaderView{crossShardCount: maxCrossShardCount - 1}},
		"excess cross-shard write":  {next: crossShard, view: leaderView{crossShardCount: maxCrossShardCount}, expected: "1024 unfinished"},
		"prepare at twice the load": {next: prepare, view: leaderView{proposalBytes: 200, isApplyPaused: true, crossShardCount: 2047}},
		"prepare above the bytes":   {next: prepare, view: leaderView{proposalBytes: 201}, expected: "201 bytes"},
		"prepare above the count":   {next: prepare, view: leaderView{crossShardCount: 2048}, expected: "2048 unfinished"},
		"prepare at the threshold":  {next: prepare, view: leaderView{gcThreshold: 10}},
		"old prepare":               {next: prepare, view: leaderView{gcThreshold: 11}, expected: "GC threshold 11"},
		"prepare with a used ID":    {next: prepare, view: leaderView{gcThreshold: 11}, failing: []string{"ID"}, expected: "ID"},
		"prepare on a full disk":    {next: prepare, failing: []string{"disk"}, expected: "disk"},
		"load":                      {next: makeLoad("c"), view: leaderView{isSettled: true, gcThreshold: 10}},
		"load before a split":       {next: makeLoad("c"), expected: "unapplied entries"},
		"load past the end":         {next: makeLoad("x"), view: leaderView{isSettled: true}, expected: "all keys"},
		"old load":                  {next: makeLoad("c"), view: leaderView{isSettled: true, gcThreshold: 11}, expected: "filtered at 10"},
		"load on a full disk":       {next: makeLoad("c"), view: leaderView{isSettled: true}, failing: []string{"disk"}, expected: "disk"},
		"resolve under load":        {next: resolve, view: leaderView{proposalBytes: 999}, failing: []string{"disk", "ID", "memory"}},
	} {
		t.Run(name, func(t *testing.T) {
			descriptor := &pb.ShardDescriptor{Id: uint64(cmp.Or(test.shardID, 2)), Start: []byte("a"), End: []byte("m")}
			test.view.state, test.view.maxProposalBytes = &shard.State{Descriptor: descriptor}, 100
			resources := &fakeResources{failing: test.failing}
			actual := findRefusal(&test.view, resources, test.next)
			require.Equal(t, test.expected == "", actual == nil, "%v", actual)
			require.Contains(t, actual.GetMessage(), test.expected)
			require.False(t, actual != nil && resources.isCharged, "a refused write is charged")
		})
	}
}
