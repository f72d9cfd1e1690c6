package client

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// TimestampPlaceholder marks the bytes of a key or value that PutStamped replaces.
const TimestampPlaceholder = pb.TimestampPlaceholder

// NoTimestamp is the offset of a key or value that has no placeholder.
const NoTimestamp = -1

// PutStamped is Put, except that the TimestampPlaceholder at each offset becomes the big-endian commit timestamp.
// tuple.PackStamped returns such a key with its offset. No two writes get the same key, and a reader that scans
// above its last key misses none that has the timestamp directly after the scanned prefix.
func (batch *Batch) PutStamped(key, value []byte, keyOffset, valueOffset int) {
	convertOffset := func(offset int) *uint32 {
		if offset == NoTimestamp {
			return nil
		} else if offset < 0 || offset > pb.MaxValueBytes {
			batch.misuse = pb.NewInvalidError("a timestamp offset is %d, expected that of a placeholder, or NoTimestamp", offset)
		}
		return new(uint32(offset))
	}
	batch.addComputation(key, value, &pb.Computation{KeyTimestampOffset: convertOffset(keyOffset), ValueTimestampOffset: convertOffset(valueOffset)})
}

// Add adds delta to the counter at key, which starts at zero, exactly once. The batch fails with ErrPreconditionFailed
// if the total would overflow, or the key has a value that is no counter.
func (batch *Batch) Add(key []byte, delta int64) {
	batch.addComputation(key, nil, &pb.Computation{Add: &delta})
}

func (batch *Batch) addComputation(key, value []byte, computation *pb.Computation) {
	batch.Put(key, value)
	batch.mutations[len(batch.mutations)-1].Computation = computation
}

// Add writes a batch with one Batch.Add. GetCounter at the commit timestamp returns its result.
func (client *Client) Add(ctx context.Context, key []byte, delta int64) (WriteResult, error) {
	var batch Batch
	batch.Add(key, delta)
	return client.Write(ctx, &batch)
}

// Counter is the value that adds store. It is zero for an absent key.
type Counter struct {
	Total int64
	// Since is the commit timestamp of the add that found the key absent. If it is at or below the cutoff of a purge
	// of the key, Total includes adds from before that purge.
	Since Timestamp
}

// ParseCounter decodes the value of a row. It fails with ErrInvalidArgument if that has another length.
func ParseCounter(value []byte) (Counter, error) {
	total, since, isCounter := pb.DecodeCounter(value)
	if !isCounter {
		return Counter{}, convertError(pb.NewInvalidError("the value has %d bytes, expected the %d of a counter", len(value), pb.CounterBytes), nil)
	}
	return Counter{total, Timestamp(since)}, nil
}

// GetCounter is Get with ParseCounter.
func (client *Client) GetCounter(ctx context.Context, key []byte, options ReadOptions) (Counter, error) {
	result, err := client.Get(ctx, key, options)
	if err != nil || !result.Found {
		return Counter{}, err
	}
	return ParseCounter(result.Row.Value)
}
