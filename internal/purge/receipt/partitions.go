package receipt

import (
	"fmt"
	"hash/crc32"
	"path"
)

// Purge IDs ascend with time, and so do many names. A hash in front of each spreads the new rows over the system shards.

// partitionDigits are the last digits that a purge ID can have. They belong to a checksum of its request ID.
const partitionDigits = "0123456789abcdef"

// getPartition returns the prefix of the receipt rows of purgeID.
func getPartition(purgeID string) string { return receiptPrefix + purgeID[len(purgeID)-1:] + "/" }

// listPartitions returns every prefix under which receipt rows lie in the order of their purge IDs.
func listPartitions() []string {
	partitions := []string{legacyPartition}
	for _, digit := range partitionDigits {
		partitions = append(partitions, getPartition(string(digit)))
	}
	return partitions
}

// MakePartKey returns the key of the receipt row for partID, which is PURGE_ID/PART.
func MakePartKey(partID string) []byte { return []byte(getPartition(path.Dir(partID)) + partID) }

// NameRowKind selects one of the two rows of a purge name.
type NameRowKind string

// The kinds of the rows of a name.
const (
	NameRow  NameRowKind = "name"
	ClaimRow NameRowKind = "claim"
)

// MakeKey returns the key of the row of name.
func (kind NameRowKind) MakeKey(name string) []byte {
	return fmt.Appendf(nil, "%s%08x/%s/%s", namePrefix, crc32.ChecksumIEEE([]byte(name)), kind, name)
}
