package tidemarkpb

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
)

const validTimestamp = uint64(hlc.MinValidTimestamp)

func newPuts(count, valueBytes int) []*Mutation {
	mutations := make([]*Mutation, count)
	for index := range mutations {
		mutations[index] = &Mutation{Key: fmt.Appendf(nil, "%04d", index), Value: make([]byte, valueBytes)}
	}
	return mutations
}

func newTestSpan(start, end string) *Span { return &Span{Start: []byte(start), End: []byte(end)} }

func TestValidateRefusesAndNamesTheParameter(t *testing.T) {
	key, longKey := []byte("k"), bytes.Repeat([]byte("k"), MaxKeyBytes+1)
	puts, spans := newPuts(1, 1), []*Span{newTestSpan("a", "b")}
	id := &RequestId{ClientId: 1, Sequence: 5, Timestamp: validTimestamp}
	writes := map[string]*WriteRequest{
		"0 mutations and 0 range_deletes":                          {Precondition: &Precondition{Key: key, IfAbsent: true}},
		"mutations[0].key has 0 bytes":                             {Mutations: []*Mutation{nil}},
		"mutations[1].key has 8193 bytes, above the limit of 8192": {Mutations: []*Mutation{{Key: key}, {Key: longKey}}},
		"value has 4194305 bytes, above the limit of 4194304":      {Mutations: newPuts(1, MaxValueBytes+1)},
		"batch has 16777296 bytes, above the limit of 16777216":    {Mutations: newPuts(4, MaxValueBytes)},
		"value has 1 bytes, but delete is set":                     {Mutations: []*Mutation{{Key: key, Value: key, Delete: true}}},
		`the key "0007" more than once`:                            {Mutations: append(newPuts(20, 1), &Mutation{Key: []byte("0007"), Delete: true})},
		`range_deletes[1] is empty or inverted: start "b"`:         {RangeDeletes: []*Span{spans[0], newTestSpan("b", "a")}},
		"home_position is 2, expected at most 1":                   {Mutations: puts, HomePosition: 2},
		"range_deletes[0] is empty or inverted":                    {RangeDeletes: []*Span{newTestSpan("a", "a")}},
		"range_deletes[0].start is empty; set unbounded_start":     {RangeDeletes: []*Span{{}}},
		"range_deletes[0].end is empty; set unbounded_end":         {RangeDeletes: []*Span{newTestSpan("a", "")}},
		`end is "k", but unbounded_end is set`:                     {RangeDeletes: []*Span{{UnboundedStart: true, End: key, UnboundedEnd: true}}},
		"cutoff is 1700000000000, below the limit":                 {RangeDeletes: spans, Cutoff: 1_700_000_000_000},
		"but the write has no range_deletes":                       {Mutations: puts, Cutoff: validTimestamp},
		"needs purge.name":                                         {RangeDeletes: spans, Purge: &PurgeOptions{ClaimsOnly: true}},
		"keeps_claim is set":                                       {RangeDeletes: spans, Purge: &PurgeOptions{KeepsClaim: true}},
		"needs purge.claims_only":                                  {RangeDeletes: spans, Purge: &PurgeOptions{Name: "n", ReleasesClaim: true}},
		"excludes purge.seal":                                      {RangeDeletes: spans, Purge: &PurgeOptions{Name: "n", Seal: true, ClaimsOnly: true}},
		`purge.name is "n"`:                                        {Mutations: puts, Purge: &PurgeOptions{Name: "n"}},
		"purge.name has 8193 bytes":                                {RangeDeletes: spans, Purge: &PurgeOptions{Name: string(longKey)}},
		"if_absent false and if_timestamp 0":                       {Mutations: puts, Precondition: &Precondition{Key: key}},
		"if_absent true and if_timestamp 7":                        {Mutations: puts, Precondition: &Precondition{Key: key, IfAbsent: true, IfTimestamp: 7}},
		"precondition.key has 0 bytes":                             {Mutations: puts, Precondition: &Precondition{IfAbsent: true}},
		"id has client_id 0":                                       {Mutations: puts, Id: &RequestId{Sequence: 1, Timestamp: validTimestamp}},
		"lowest_unanswered_sequence is 6, above id.sequence 5":     {Mutations: puts, Id: id, LowestUnansweredSequence: 6},
	}
	requests := map[string]*Request{
		"request has 0 operations":        {},
		"request has 2 operations":        {Get: &GetRequest{Key: key}, Scan: &ScanRequest{Span: spans[0]}},
		"read_timestamp is 12":            {Get: &GetRequest{Key: key, ReadTimestamp: 12}},
		"span is unset":                   {Scan: &ScanRequest{}},
		"spans has 0 elements":            {GetTimestamp: &GetTimestampRequest{}},
		"get_timestamp needs":             {Direct: true, GetTimestamp: &GetTimestampRequest{Spans: spans}},
		"a direct write needs one":        {Direct: true, Write: &WriteRequest{Mutations: puts}},
		"a direct range delete needs one": {Direct: true, Write: &WriteRequest{Id: id, RangeDeletes: spans}},
	}
	for expected, write := range writes {
		requests[expected] = &Request{Write: write}
	}
	for expected, request := range requests {
		failure := request.Validate()
		require.Equal(t, ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode(), expected)
		require.Contains(t, failure.Message, expected)
	}
}

func TestValidateAcceptsRequestsAtTheLimits(t *testing.T) {
	longestKey := bytes.Repeat([]byte("k"), MaxKeyBytes)
	largest := &WriteRequest{Mutations: newPuts(4, MaxValueBytes-4-OperationOverheadBytes)}
	require.Equal(t, MaxBatchBytes, largest.GetBatchBytes())
	for _, request := range []*Request{
		{Write: largest},
		{Write: &WriteRequest{Mutations: []*Mutation{{Key: longestKey, Value: make([]byte, MaxValueBytes)}}}},
		{Write: &WriteRequest{RangeDeletes: []*Span{{UnboundedStart: true, UnboundedEnd: true}}, Cutoff: validTimestamp}},
		{Scan: &ScanRequest{Span: &Span{Start: append(longestKey, 0), UnboundedEnd: true}}},
	} {
		require.Nil(t, request.Validate())
		require.Less(t, request.SizeVT(), MaxMessageBytes)
	}
}
