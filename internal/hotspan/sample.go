// Package hotspan finds the key prefixes that get the most requests. It samples only while someone asks, and stores no key.
package hotspan

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/tuple"
)

const (
	maxSampleCount = 8192
	maxPrefixBytes = 256
)

type sampledRequest struct {
	key []byte
	// writtenBytes is zero for a read.
	writtenBytes int
}

// sample is a uniform sample of the requests of one period.
type sample struct {
	random       *rand.Rand
	requestCount int
	requests     []sampledRequest
}

func (sample *sample) addRequest(key []byte, request *pb.Request) {
	sample.requestCount++
	index := len(sample.requests)
	if index < maxSampleCount {
		sample.requests = append(sample.requests, sampledRequest{})
	} else {
		index = sample.random.IntN(sample.requestCount)
	}
	if index >= maxSampleCount {
		return
	}
	kept := &sample.requests[index]
	*kept = sampledRequest{key: append(kept.key[:0], key[:min(len(key), maxPrefixBytes)]...)}
	if request.Write != nil {
		kept.writtenBytes = max(request.Write.GetBatchBytes(), 1)
	}
}

// loadTable sums loads by prefix and depth.
type loadTable map[loadKey]*pb.PrefixLoad

type loadKey struct {
	prefix string
	depth  uint32
}

func (table loadTable) addLoad(added *pb.PrefixLoad) {
	key := loadKey{string(added.GetPrefix()), added.GetDepth()}
	if table[key] == nil {
		table[key] = &pb.PrefixLoad{Prefix: []byte(key.prefix), Depth: key.depth}
	}
	sum := table[key]
	sum.ReadRate += added.GetReadRate()
	sum.WriteRate += added.GetWriteRate()
	sum.WrittenByteRate += added.GetWrittenByteRate()
}

// makeResponse keeps up to limit prefixes of each depth. The depth zero is the total.
func (table loadTable) makeResponse(limit int) *pb.ListBusiestPrefixesResponse {
	response, countByDepth := &pb.ListBusiestPrefixesResponse{Total: cmp.Or(table[loadKey{}], &pb.PrefixLoad{})}, map[uint32]int{0: limit}
	for _, load := range slices.SortedFunc(maps.Values(table), func(left, right *pb.PrefixLoad) int {
		return cmp.Or(cmp.Compare(left.Depth, right.Depth), cmp.Compare(right.ReadRate+right.WriteRate, left.ReadRate+left.WriteRate),
			bytes.Compare(left.Prefix, right.Prefix))
	}) {
		if countByDepth[load.Depth] < limit {
			countByDepth[load.Depth]++
			response.Prefixes = append(response.Prefixes, load)
		}
	}
	return response
}

// groupRequests estimates the loads of the prefixes up to maxDepth, for a period of the given length.
func (sample *sample) groupRequests(seconds float64, maxDepth int, separator byte) loadTable {
	table := loadTable{}
	for _, request := range sample.requests {
		rate := float64(sample.requestCount) / float64(len(sample.requests)) / seconds
		load := &pb.PrefixLoad{ReadRate: rate}
		if request.writtenBytes > 0 {
			load = &pb.PrefixLoad{WriteRate: rate, WrittenByteRate: rate * float64(request.writtenBytes)}
		}
		table.addLoad(load)
		lengths := listPrefixLengths(request.key, separator)
		for index, length := range lengths[:min(len(lengths), maxDepth)] {
			load.Prefix, load.Depth = request.key[:length], uint32(index+1)
			table.addLoad(load)
		}
	}
	return table
}

// listPrefixLengths returns where the tuple elements of key end, or else its segments, or else only zero.
func listPrefixLengths(key []byte, separator byte) (lengths []int) {
	if len(key) > 0 && key[0] < ' ' { // Text could pass for the rarer types of elements.
		lengths = tuple.ListElementEnds(key)
	} else {
		for index, character := range key {
			if character == separator {
				lengths = append(lengths, index+1)
			}
		}
	}
	if len(lengths) == 0 {
		return []int{0}
	}
	return lengths
}
