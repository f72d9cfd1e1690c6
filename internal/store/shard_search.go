package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// shardSearch finds the shard of each request. It compares integers in one array instead of keys, each of which
// would take two cache misses. The zero value is valid.
type shardSearch struct {
	// prefixes parallels shards. Each element has the eight bytes of the start key that follow commonPrefix.
	shards   shardList
	prefixes []uint64
	// commonPrefix starts every start key but the first, which may be empty.
	commonPrefix []byte
}

// findShard returns shards.findShard(key).
func (search *shardSearch) findShard(shards shardList, key []byte) *localShard {
	if len(shards) < 2 {
		return shards.findShard(key)
	}
	if len(shards) != len(search.shards) || &shards[0] != &search.shards[0] { // A shardList is copied on write.
		search.indexShards(shards)
	}
	if !bytes.HasPrefix(key, search.commonPrefix) {
		return shards.findShard(key)
	}
	prefix := search.getPrefix(key)
	lowerCount, hasTie := slices.BinarySearch(search.prefixes[1:], prefix)
	end := lowerCount + 1
	if hasTie {
		end += sort.Search(len(shards)-end, func(offset int) bool { return search.prefixes[lowerCount+1+offset] > prefix })
	}
	if hasTie || lowerCount == 0 {
		return shards[lowerCount:end].findShard(key)
	}
	if local := shards[lowerCount]; local.span.EndsAfter(key) {
		return local
	}
	return nil
}

func (search *shardSearch) indexShards(shards shardList) {
	common := shards[1].span.Start
	for !bytes.HasPrefix(shards[len(shards)-1].span.Start, common) {
		common = common[:len(common)-1]
	}
	search.shards, search.commonPrefix, search.prefixes = shards, common, append(search.prefixes[:0], 0)
	for _, local := range shards[1:] {
		search.prefixes = append(search.prefixes, search.getPrefix(local.span.Start))
	}
}

func (search *shardSearch) getPrefix(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key[len(search.commonPrefix):])
	return binary.BigEndian.Uint64(padded[:])
}
