package main

import "github.com/wilvane/tidemark/client"

// etcd applies a limit early only to ascending ranges; a descending one loads and sorts the whole
// range. Keys are therefore stored in reverse order, which makes "newest 50" an ascending range.

// encodeKey maps keys to strings in the opposite order.
func encodeKey(key []byte) string {
	encoded := make([]byte, 0, len(key)+8)
	for _, value := range key {
		if encoded = append(encoded, ^value); value == 0 {
			encoded = append(encoded, 0)
		}
	}
	return string(append(encoded, 0xff, 0xff))
}

func decodeKey(encoded []byte) []byte {
	key := make([]byte, 0, len(encoded))
	for index := 0; index < len(encoded)-2; index++ {
		if key = append(key, ^encoded[index]); encoded[index] == 0xff {
			index++
		}
	}
	return key
}

// encodeSpan returns the stored range of a bounded span.
func encodeSpan(span client.Span) (start, end string) {
	return encodeKey(span.End) + "\x00", encodeKey(span.Start) + "\x00"
}
