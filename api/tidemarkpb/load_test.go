package tidemarkpb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
)

func TestLoadRequestLimits(t *testing.T) {
	const microseconds = 1_800_000_000_000_000
	for expected, change := range map[string]func(*LoadRequest){
		"":                            func(*LoadRequest) {},
		"rows has 0 elements":         func(request *LoadRequest) { request.Rows = nil },
		"rows has 10001 elements":     func(request *LoadRequest) { request.Rows = make([]*Row, MaxLoadRowCount+1) },
		"above the limit of 16777216": func(request *LoadRequest) { request.Rows[0].Value = make([]byte, MaxBatchBytes) },
		"rows[0].value has":           func(request *LoadRequest) { request.Rows[0].Value = make([]byte, MaxValueBytes+1) },
		"rows[1].key has 0 bytes":     func(request *LoadRequest) { request.Rows[1] = nil },
		`expected a key above "a"`:    func(request *LoadRequest) { request.Rows[1].Key = []byte("a") },
		"rows[1].timestamp is":        func(request *LoadRequest) { request.Rows[1].Timestamp = microseconds },
		"rows[1] has the origin":      func(request *LoadRequest) { request.Rows[1].Timestamp = uint64(hlc.MinOrigin) },
		"as_of is 0":                  func(request *LoadRequest) { request.AsOf = 0 },
		"as_of is 18":                 func(request *LoadRequest) { request.AsOf = microseconds },
		"default_origin is":           func(request *LoadRequest) { request.DefaultOrigin = microseconds },
		"undone_purge_ids has":        func(request *LoadRequest) { request.UndonePurgeIds = make([]string, MaxUndonePurgeCount+1) },
	} {
		rows := []*Row{{Key: []byte("a")}, {Key: []byte("b"), Timestamp: uint64(hlc.MinOrigin) + 1}}
		request := &LoadRequest{Rows: rows, AsOf: 1000 * microseconds}
		change(request)
		require.Equal(t, expected == "", request.Validate() == nil, expected)
		require.Contains(t, request.Validate().GetMessage(), expected)
	}
}
