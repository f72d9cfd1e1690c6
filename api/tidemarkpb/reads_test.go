package tidemarkpb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidReadsAreRefused(t *testing.T) {
	keys, span := [][]byte{[]byte("b"), []byte("a")}, &Span{UnboundedStart: true, UnboundedEnd: true}
	for expected, request := range map[string]*Request{
		"multi_get":           {Direct: true, MultiGet: &MultiGetRequest{Keys: keys}},
		"get_usage":           {Direct: true, GetUsage: &GetUsageRequest{Span: span}},
		"read_timestamp is 5": {MultiGet: &MultiGetRequest{Keys: keys, ReadTimestamp: 5}},
		"span is unset":       {GetUsage: &GetUsageRequest{}},
		"written_after is 5":  {Scan: &ScanRequest{Span: span, WrittenAfter: 5}},
		"both set":            {Scan: &ScanRequest{Span: span, KeysOnly: true, CountOnly: true}},
		"2 operations":        {Scan: &ScanRequest{Span: span}, MultiGet: &MultiGetRequest{Keys: keys}},
	} {
		require.Contains(t, request.Validate().GetMessage(), expected)
	}
}
