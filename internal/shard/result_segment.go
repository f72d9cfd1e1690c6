package shard

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// resultSegment is an immutable set of client records. Its data is a shardpb.Metadata that has only
// clients, sorted by ID, and is read in place.
type resultSegment struct {
	stored    *lsm.MetadataSegment
	clientIDs []uint64
	// offsets parallels clientIDs, and locates the length that precedes each record.
	offsets []uint32
	// largeRecords indexes the records with more than maxSealedResultCount results, by position. Only a split seals those.
	largeRecords map[int]largeRecord
	// These bound the timestamps of all request IDs in the records.
	lowestRequestTimestamp, highestRequestTimestamp hlc.Timestamp
	// lowestHashedTimestamp is the lowest timestamp of a result that has a value hash.
	lowestHashedTimestamp hlc.Timestamp
}

// largeRecord lets a request find its result without decoding the whole record.
type largeRecord struct {
	lowestUnanswered uint64
	// resultOffsets locates the length that precedes each result, in order of sequence.
	resultOffsets []uint32
}

// resultsFieldNumber is that of shardpb.ClientResults.results.
const resultsFieldNumber = 4

func newResultSegment(stored *lsm.MetadataSegment) *resultSegment {
	return &resultSegment{stored: stored, lowestRequestTimestamp: hlc.MaxTimestamp, lowestHashedTimestamp: hlc.MaxTimestamp}
}

func (segment *resultSegment) indexRecord(record *shardpb.ClientResults, offset int) {
	if len(record.Results) > maxSealedResultCount {
		segment.indexLargeRecord(record, offset)
	}
	segment.clientIDs, segment.offsets = append(segment.clientIDs, record.ClientId), append(segment.offsets, uint32(offset))
	segment.lowestRequestTimestamp = min(segment.lowestRequestTimestamp, hlc.Timestamp(record.HighestRequestTimestamp))
	segment.highestRequestTimestamp = max(segment.highestRequestTimestamp, hlc.Timestamp(record.HighestRequestTimestamp))
	for _, result := range record.Results {
		segment.lowestRequestTimestamp = min(segment.lowestRequestTimestamp, hlc.Timestamp(result.RequestTimestamp))
		if result.ValueHash != 0 {
			segment.lowestHashedTimestamp = min(segment.lowestHashedTimestamp, hlc.Timestamp(result.Timestamp))
		}
	}
}

func (segment *resultSegment) indexLargeRecord(record *shardpb.ClientResults, offset int) {
	large := largeRecord{lowestUnanswered: record.LowestUnansweredSequence, resultOffsets: make([]uint32, 0, len(record.Results))}
	_, lengthBytes := protowire.ConsumeVarint(segment.stored.Data[offset:])
	for offset += lengthBytes; len(large.resultOffsets) < len(record.Results); {
		number, _, size := protowire.ConsumeField(segment.stored.Data[offset:])
		if number == resultsFieldNumber {
			large.resultOffsets = append(large.resultOffsets, uint32(offset+protowire.SizeTag(number)))
		}
		offset += size
	}
	if segment.largeRecords == nil {
		segment.largeRecords = map[int]largeRecord{}
	}
	segment.largeRecords[len(segment.clientIDs)] = large
}

func (segment *resultSegment) getMemoryBytes() int64 {
	memoryBytes := len(segment.stored.Data) + sealedClientIndexBytes*len(segment.clientIDs)
	for _, large := range segment.largeRecords {
		memoryBytes += 4 * len(large.resultOffsets)
	}
	return int64(memoryBytes)
}

// encodeResultSegment takes records that are sorted by client ID.
func encodeResultSegment(records []*shardpb.ClientResults) *resultSegment {
	data, err := (&shardpb.Metadata{Clients: records}).MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %d client records: %v", len(records), err))
	}
	segment, offset := newResultSegment(&lsm.MetadataSegment{Data: data}), 0
	segment.clientIDs, segment.offsets = make([]uint64, 0, len(records)), make([]uint32, 0, len(records))
	for _, record := range records {
		number, _, size := protowire.ConsumeField(data[offset:])
		segment.indexRecord(record, offset+protowire.SizeTag(number))
		offset += size
	}
	return segment
}

func decodeResultSegment(stored *lsm.MetadataSegment) (*resultSegment, error) {
	if err := metadataSchema.CheckFields(stored.Data, version.LatestClusterVersion); err != nil {
		return nil, fmt.Errorf("metadata segment: %w", err)
	}
	segment := newResultSegment(stored)
	var decoded shardpb.Metadata
	for offset := 0; offset < len(stored.Data); decoded.Clients = decoded.Clients[:0] {
		number, _, size := protowire.ConsumeField(stored.Data[offset:])
		if size < 0 || decoded.UnmarshalVT(stored.Data[offset:offset+size]) != nil || len(decoded.Clients) != 1 {
			return nil, fmt.Errorf("metadata segment has no valid client record at offset %d", offset)
		}
		segment.indexRecord(decoded.Clients[0], offset+protowire.SizeTag(number))
		offset += size
	}
	if count := len(segment.clientIDs); count > maxSegmentClientCount || !slices.IsSorted(segment.clientIDs) {
		return nil, fmt.Errorf("metadata segment has %d client records, expected at most %d in order of ID", count, maxSegmentClientCount)
	}
	return segment, nil
}

// decodeClient returns a copy of the record at position.
func (segment *resultSegment) decodeClient(position int) *clientResults {
	var record shardpb.ClientResults
	segment.decodeMessage(segment.offsets[position], record.UnmarshalVT)
	return importClient(&record)
}

// decodeRequestResult is decodeClient, but may omit whatever findResult does not need for sequence.
func (segment *resultSegment) decodeRequestResult(position int, sequence uint64) *clientResults {
	large, isLarge := segment.largeRecords[position]
	if !isLarge {
		return segment.decodeClient(position)
	}
	decodeResult := func(offset uint32) *shardpb.WriteResult {
		result := new(shardpb.WriteResult)
		segment.decodeMessage(offset, result.UnmarshalVT)
		return result
	}
	record := &shardpb.ClientResults{LowestUnansweredSequence: large.lowestUnanswered}
	index, isFound := slices.BinarySearchFunc(large.resultOffsets, sequence, func(offset uint32, sequence uint64) int {
		return cmp.Compare(decodeResult(offset).Sequence, sequence)
	})
	if isFound {
		record.Results = append(record.Results, decodeResult(large.resultOffsets[index]))
	}
	return importClient(record)
}

// decodeMessage calls unmarshal with the message whose length is at offset.
func (segment *resultSegment) decodeMessage(offset uint32, unmarshal func([]byte) error) {
	encoded, _ := protowire.ConsumeBytes(segment.stored.Data[offset:])
	if err := unmarshal(encoded); err != nil {
		panic(fmt.Sprintf("decode the validated metadata segment at offset %d: %v", offset, err))
	}
}

func importClient(record *shardpb.ClientResults) *clientResults {
	client := &clientResults{
		lowestUnanswered: record.LowestUnansweredSequence, highestRequestTimestamp: hlc.Timestamp(record.HighestRequestTimestamp),
	}
	for _, result := range record.Results {
		client.results.addResult(storedResult{
			sequence: result.Sequence, requestTimestamp: hlc.Timestamp(result.RequestTimestamp),
			code: result.Code, operation: result.Operation, timestamp: hlc.Timestamp(result.Timestamp), cutoff: hlc.Timestamp(result.Cutoff),
			fingerprint: Fingerprint{OperationHash: result.OperationHash, ValueHash: result.ValueHash},
		})
	}
	return client
}

func (client *clientResults) exportRecord(clientID uint64) *shardpb.ClientResults {
	record := &shardpb.ClientResults{
		ClientId: clientID, LowestUnansweredSequence: client.lowestUnanswered,
		HighestRequestTimestamp: uint64(client.highestRequestTimestamp),
	}
	for result := range client.results.listResults {
		record.Results = append(record.Results, &shardpb.WriteResult{
			Sequence: result.sequence, RequestTimestamp: uint64(result.requestTimestamp),
			Code: result.code, Operation: result.operation, Timestamp: uint64(result.timestamp), Cutoff: uint64(result.cutoff),
			OperationHash: result.fingerprint.OperationHash, ValueHash: result.fingerprint.ValueHash,
		})
	}
	return record
}
