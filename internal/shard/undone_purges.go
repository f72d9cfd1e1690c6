package shard

import (
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// MaxUndonePurgeCount bounds UndonePurgeIDs. It is part of the replicated format.
const MaxUndonePurgeCount = 256

// UndonePurgeIDs has the highest IDs of the purges that a shard's loads have exempted, in ascending order. It is immutable.
// A recovery reads it, because the directory may lose its marks of those purges while the shard keeps the loaded rows.
type UndonePurgeIDs []string

// AddIDs returns the highest MaxUndonePurgeCount of ids and addedIDs.
func (ids UndonePurgeIDs) AddIDs(addedIDs []string) UndonePurgeIDs {
	merged := slices.Clip(ids)
	for _, id := range addedIDs {
		if _, isFound := slices.BinarySearch(ids, id); !isFound {
			merged = append(merged, id)
		}
	}
	if len(merged) == len(ids) {
		return ids
	}
	slices.Sort(merged)
	merged = slices.Compact(merged)
	return merged[max(0, len(merged)-MaxUndonePurgeCount):]
}

// GetEvictionBound returns a timestamp at or above the commit of each purge that AddIDs has evicted. It is zero until ids is full.
func (ids UndonePurgeIDs) GetEvictionBound() hlc.Timestamp {
	if len(ids) < MaxUndonePurgeCount {
		return 0
	}
	commit, _ := shardpb.ParsePurgeID(ids[0])
	return commit
}
