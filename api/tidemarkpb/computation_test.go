package tidemarkpb

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// makeStampedPut takes a key in which an asterisk stands for the placeholder.
func makeStampedPut(pattern string) *Mutation {
	put := &Mutation{Key: []byte(strings.Replace(pattern, "*", TimestampPlaceholder, 1))}
	if offset := strings.Index(pattern, "*"); offset >= 0 {
		put.Computation = &Computation{KeyTimestampOffset: new(uint32(offset))}
	}
	return put
}

func TestKeysThatCouldCoincideAreRefused(t *testing.T) {
	for patterns, isValid := range map[string]bool{
		"a* b*": true, "a*x a*y": true, "a* a1234567": true, "a* b12345678": true, "a*xy ab*z": true,
		"a* a*": false, "a* a12345678": false, "a*x ab*": false, "b* c a*x b12345678": false, "*12345678 abcdefgh*": false,
	} {
		write := new(WriteRequest)
		for pattern := range strings.FieldsSeq(patterns) {
			write.Mutations = append(write.Mutations, makeStampedPut(pattern))
		}
		require.Equal(t, isValid, write.Validate() == nil, patterns)
	}
}
