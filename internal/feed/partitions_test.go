package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestDivideSpan(t *testing.T) {
	bounds := []string{"", "b", "c", "d", "e", "f", ""}
	for name, test := range map[string]struct {
		start, end string
		rates      [6]float64
		count      int
		expected   []string
	}{
		"one part":               {count: 1, expected: []string{"-"}},
		"idle shards by number":  {count: 3, expected: []string{"-c", "c-e", "e-"}},
		"by load":                {rates: [6]float64{900, 100, 200, 200, 200, 200}, count: 2, expected: []string{"-b", "b-"}},
		"a hot last shard":       {rates: [6]float64{5: 1000}, count: 3, expected: []string{"-e", "e-f", "f-"}},
		"more parts than shards": {start: "bb", end: "dd", count: 9, expected: []string{"bb-c", "c-d", "d-dd"}},
		"within one shard":       {start: "c", end: "d", count: 2, expected: []string{"c-d"}},
	} {
		var shards []*pb.ShardInfo
		for index, rate := range test.rates {
			descriptor := &pb.ShardDescriptor{Id: uint64(2 + index), Start: []byte(bounds[index]), End: []byte(bounds[index+1])}
			shards = append(shards, &pb.ShardInfo{Route: &pb.Route{Shard: descriptor}, RequestRate: rate})
		}
		var actual []string
		for _, part := range divideSpan(keyspan.Span{Start: []byte(test.start), End: []byte(test.end)}, shards, test.count) {
			require.Nil(t, part.Validate("partition"), name)
			actual = append(actual, string(part.Start)+"-"+string(part.End))
		}
		require.Equal(t, test.expected, actual, name)
	}
}
