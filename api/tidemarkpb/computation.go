package tidemarkpb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	// TimestampPlaceholder marks the bytes that become the commit timestamp.
	TimestampPlaceholder = "\xff\xff\xff\xff\xff\xff\xff\xff"
	// CounterBytes is the length of a counter's value.
	CounterBytes = 16
)

// The limits of one write.
const (
	MaxPreconditionCount = 100
	MaxAddCount          = 1000
	MaxKeyOffsetCount    = 16
)

// IsExtended reports whether the write has a computation, a list of preconditions or a plan. request may be nil.
func (request *WriteRequest) IsExtended() bool {
	if request == nil {
		return false
	}
	for _, mutation := range request.Mutations {
		if mutation.Computation != nil {
			return true
		}
	}
	return len(request.Preconditions) > 0 || request.Plan != nil
}

// ListPreconditions returns the write's preconditions from either field.
func (request *WriteRequest) ListPreconditions() []*Precondition {
	if request.Precondition != nil {
		return []*Precondition{request.Precondition}
	}
	return request.Preconditions
}

// ListReadKeys returns the distinct keys of the write's preconditions and adds, in key order.
func (request *WriteRequest) ListReadKeys() (keys [][]byte) {
	for _, precondition := range request.ListPreconditions() {
		keys = append(keys, precondition.Key)
	}
	for _, mutation := range request.Mutations {
		if mutation.IsAdd() {
			keys = append(keys, mutation.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// IsAdd reports whether the mutation adds to a counter.
func (mutation *Mutation) IsAdd() bool {
	return mutation.Computation != nil && mutation.Computation.Add != nil
}

// HasStampedKey reports whether the mutation's key gets the commit timestamp.
func (mutation *Mutation) HasStampedKey() bool {
	return mutation.Computation != nil && mutation.Computation.KeyTimestampOffset != nil
}

// GetKeySpan returns a span with every key that the mutation can write if it commits at or above minTimestamp.
func (mutation *Mutation) GetKeySpan(minTimestamp uint64) keyspan.Span {
	span := keyspan.FromKey(mutation.Key)
	if mutation.HasStampedKey() {
		span.Start = SubstituteTimestamp(mutation.Key, mutation.Computation.KeyTimestampOffset, minTimestamp)
	}
	return span
}

// SubstituteTimestamp returns a copy of data with timestamp at offset, or data itself if offset is nil.
func SubstituteTimestamp(data []byte, offset *uint32, timestamp uint64) []byte {
	if offset != nil {
		data = bytes.Clone(data)
		binary.BigEndian.PutUint64(data[*offset:], timestamp)
	}
	return data
}

// EncodeCounter returns the value of a counter.
func EncodeCounter(total int64, since uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, CounterBytes), uint64(total)), since)
}

// DecodeCounter reverses EncodeCounter.
func DecodeCounter(value []byte) (total int64, since uint64, isCounter bool) {
	if len(value) != CounterBytes {
		return 0, 0, false
	}
	return int64(binary.BigEndian.Uint64(value)), binary.BigEndian.Uint64(value[8:]), true
}

func (mutation *Mutation) validateComputation() *Error {
	computation := mutation.Computation
	switch hasOffset := computation.KeyTimestampOffset != nil || computation.ValueTimestampOffset != nil; {
	case mutation.Delete:
		return NewInvalidError("computation is set, but so is delete")
	case hasOffset == mutation.IsAdd():
		return NewInvalidError("computation must have either add or a timestamp offset")
	case mutation.IsAdd() && len(mutation.Value) > 0:
		return NewInvalidError("value has %d bytes, but computation.add is set", len(mutation.Value))
	}
	return cmp.Or(validatePlaceholder("key", mutation.Key, computation.KeyTimestampOffset),
		validatePlaceholder("value", mutation.Value, computation.ValueTimestampOffset))
}

func validatePlaceholder(parameter string, data []byte, offset *uint32) *Error {
	if offset == nil || bytes.HasPrefix(data[min(int(*offset), len(data)):], []byte(TimestampPlaceholder)) {
		return nil
	}
	return NewInvalidError("%s of %d bytes does not have eight 0xFF bytes at %[1]s_timestamp_offset %[3]d", parameter, len(data), *offset)
}

// validateExtended checks a write for which IsExtended holds.
func (request *WriteRequest) validateExtended() *Error {
	switch {
	case request.Plan != nil:
		return NewInvalidError("plan is set, but only nodes may set it")
	case request.Purge.GetName() != "" || request.Purge.GetSeal():
		return NewInvalidError("a write with purge.name or purge.seal cannot have a commit timestamp, an add or several preconditions")
	case len(request.Preconditions) > 0 && request.Precondition != nil:
		return NewInvalidError("precondition and preconditions are both set, expected at most one")
	case len(request.Preconditions) > MaxPreconditionCount:
		return NewInvalidError("preconditions has %d elements, above the limit of %d", len(request.Preconditions), MaxPreconditionCount)
	}
	for index, precondition := range request.Preconditions {
		if failure := precondition.validate(); failure != nil {
			return NewInvalidError("preconditions[%d]: %s", index, failure.Message)
		}
	}
	addCount := 0
	for index, mutation := range request.Mutations {
		if mutation.Computation == nil {
			continue
		}
		if failure := mutation.validateComputation(); failure != nil {
			return NewInvalidError("mutations[%d].%s", index, failure.Message)
		}
		if mutation.IsAdd() {
			addCount++
		}
	}
	if addCount > MaxAddCount {
		return NewInvalidError("mutations has %d adds, above the limit of %d", addCount, MaxAddCount)
	}
	return checkCoincidingKeys(request.Mutations)
}

// noKeyOffset is the offset of a placeholder that lies past every key.
const noKeyOffset = MaxKeyBytes

func (mutation *Mutation) getKeyOffset() int {
	if mutation.HasStampedKey() {
		return int(*mutation.Computation.KeyTimestampOffset)
	}
	return noKeyOffset
}

// checkCoincidingKeys refuses two keys that differ only within their placeholders.
func checkCoincidingKeys(mutations []*Mutation) *Error {
	if len(mutations) < 2 {
		return nil
	}
	compareShapes := func(left, right *Mutation) int {
		return cmp.Or(len(left.Key)-len(right.Key), left.getKeyOffset()-right.getKeyOffset())
	}
	var groups [][]*Mutation // Their keys have one length, and each has one offset.
	for sorted := slices.SortedFunc(slices.Values(mutations), compareShapes); len(sorted) > 0; {
		count := sort.Search(len(sorted), func(index int) bool { return compareShapes(sorted[index], sorted[0]) > 0 })
		if len(groups) > 0 && len(groups[0][0].Key) != len(sorted[0].Key) {
			groups = groups[:0]
		}
		if len(groups) == MaxKeyOffsetCount && sorted[0].HasStampedKey() {
			return NewInvalidError("the keys of %d bytes have more values of key_timestamp_offset than the limit of %d",
				len(sorted[0].Key), MaxKeyOffsetCount)
		}
		groups = append(groups, sorted[:count])
		for _, other := range groups {
			if key := findCoincidingKey(other, sorted[:count]); key != nil {
				return NewInvalidError("the key %s could equal another key of the batch once it has the commit timestamp", quoteKey(key))
			}
		}
		sorted = sorted[count:]
	}
	return nil
}

// findCoincidingKey compares two groups of checkCoincidingKeys, which may be the same. That of left has the lower offset.
func findCoincidingKey(left, right []*Mutation) []byte {
	if left[0] == right[0] { // Within a group, only equal keys coincide, which findDuplicateKey has excluded.
		return nil
	}
	maskKey := func(key []byte) string {
		key = SubstituteTimestamp(key, left[0].Computation.KeyTimestampOffset, 0)
		if right[0].HasStampedKey() {
			clear(key[right[0].getKeyOffset():][:len(TimestampPlaceholder)])
		}
		return string(key)
	}
	leftByKey := make(map[string]*Mutation, len(left))
	for _, mutation := range left {
		leftByKey[maskKey(mutation.Key)] = mutation
	}
	for _, mutation := range right {
		if found := leftByKey[maskKey(mutation.Key)]; found != nil {
			return found.Key
		}
	}
	return nil
}
