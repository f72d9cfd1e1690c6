// Package plural formats counts for messages.
package plural

import "github.com/dustin/go-humanize"

// FormatCount returns a text such as "1 shard" or "1,500 shards".
func FormatCount[T ~int | ~uint32 | ~uint64](count T, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(count)) + " " + noun
}
