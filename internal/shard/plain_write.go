package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

var errMalformedPlainWrite = errors.New("plain write has a length or integer that extends past its end")

// plainWrite is an encoded write that has only puts and point deletes. Apply reads it in place.
type plainWrite struct {
	id                             tombstone.RequestID
	lowestUnanswered, homePosition uint64
	mutations                      []byte
}

// mutation aliases the entry that it was read from.
type mutation struct {
	key, value []byte
	isDelete   bool
}

// getPlainWriteBytes returns at least the number of bytes that appendPlainWrite appends.
func getPlainWriteBytes(request *pb.WriteRequest) int {
	size := 17 + 3*binary.MaxVarintLen64
	for _, mutation := range request.Mutations {
		size += protowire.SizeBytes(len(mutation.Key)) + protowire.SizeBytes(len(mutation.Value)+1) - 1
	}
	return size
}

func appendPlainWrite(buffer []byte, request *pb.WriteRequest) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, request.Id.GetClientId())
	buffer = binary.LittleEndian.AppendUint64(buffer, request.Id.GetTimestamp())
	buffer = binary.AppendUvarint(buffer, request.Id.GetSequence())
	buffer = binary.AppendUvarint(buffer, request.LowestUnansweredSequence)
	if request.HomePosition != 0 { // No key has the length zero.
		buffer = binary.AppendUvarint(append(buffer, 0), uint64(request.HomePosition))
	}
	for _, mutation := range request.Mutations {
		buffer = binary.AppendUvarint(buffer, uint64(len(mutation.Key)))
		buffer = append(buffer, mutation.Key...)
		if mutation.Delete {
			buffer = append(buffer, 0)
		} else {
			buffer = binary.AppendUvarint(buffer, uint64(len(mutation.Value))+1)
			buffer = append(buffer, mutation.Value...)
		}
	}
	return buffer
}

func readPlainWrite(body []byte) (write plainWrite, isValid bool) {
	if len(body) < 16 {
		return write, false
	}
	write.id.ClientID = binary.LittleEndian.Uint64(body)
	write.id.Timestamp = hlc.Timestamp(binary.LittleEndian.Uint64(body[8:]))
	if write.id.Sequence, body, isValid = cutUvarint(body[16:]); isValid {
		write.lowestUnanswered, write.mutations, isValid = cutUvarint(body)
	}
	if isValid && len(write.mutations) > 0 && write.mutations[0] == 0 {
		write.homePosition, write.mutations, isValid = cutUvarint(write.mutations[1:])
	}
	return write, isValid
}

func cutUvarint(data []byte) (value uint64, rest []byte, isValid bool) {
	value, size := binary.Uvarint(data)
	return value, data[max(size, 0):], size > 0
}

func cutMutation(data []byte) (first mutation, rest []byte, isValid bool) {
	keyBytes, data, isValid := cutUvarint(data)
	if !isValid || keyBytes > uint64(len(data)) {
		return first, nil, false
	}
	first.key = data[:keyBytes]
	valueTag, data, isValid := cutUvarint(data[keyBytes:])
	if !isValid || valueTag > uint64(len(data))+1 {
		return first, nil, false
	}
	if valueTag == 0 {
		first.isDelete = true
		return first, data, true
	}
	first.value = data[:valueTag-1]
	return first, data[valueTag-1:], true
}

// decodePlainWrite returns a write that does not alias body.
func decodePlainWrite(body []byte) (*pb.WriteRequest, error) {
	write, isValid := readPlainWrite(body)
	count := 0
	for remaining := write.mutations; isValid && len(remaining) > 0; count++ {
		_, remaining, isValid = cutMutation(remaining)
	}
	if !isValid || write.homePosition > uint64(count) {
		return nil, errMalformedPlainWrite
	}
	request := &pb.WriteRequest{
		Id:                       &pb.RequestId{ClientId: write.id.ClientID, Sequence: write.id.Sequence, Timestamp: uint64(write.id.Timestamp)},
		LowestUnansweredSequence: write.lowestUnanswered, HomePosition: uint32(write.homePosition), Mutations: make([]*pb.Mutation, count),
	}
	mutations, remaining := make([]pb.Mutation, count), bytes.Clone(write.mutations)
	for index := range mutations {
		var next mutation
		next, remaining, _ = cutMutation(remaining)
		decoded := &mutations[index]
		decoded.Key, decoded.Value, decoded.Delete = slices.Clip(next.key), slices.Clip(next.value), next.isDelete
		request.Mutations[index] = decoded
	}
	return request, nil
}
