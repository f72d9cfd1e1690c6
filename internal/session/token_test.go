package session

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestTokenMatchesAMapOfKeys(t *testing.T) {
	const keyCount = 40
	for seed := range uint64(300) {
		random, maxSegmentCount := rand.New(rand.NewPCG(seed, 0)), []int{1, 5, MaxSegmentCount}[seed%3]
		token, expected := NewToken(1, maxSegmentCount), [keyCount]uint64{}
		for range 30 {
			start := random.IntN(keyCount)
			end, timestamp := min(start+1+random.IntN(8), keyCount), 1+random.Uint64N(20)
			span := keyspan.Span{Start: []byte{byte(start)}, End: []byte{byte(end)}}
			if start == 0 {
				span.Start = nil
			} else if end == keyCount {
				span.End = nil
			}
			token.RaiseSpan(span, timestamp)
			var highest uint64
			for key := start; key < end; key++ {
				expected[key] = max(expected[key], timestamp)
				highest = max(highest, expected[key])
			}
			require.GreaterOrEqual(t, token.GetMinTimestamp(span), highest)
			require.LessOrEqual(t, len(token.segments), maxSegmentCount)
			for key := range expected {
				if actual := token.GetMinTimestamp(keyspan.FromKey([]byte{byte(key)})); maxSegmentCount == MaxSegmentCount {
					require.Equal(t, expected[key], actual, "seed %d, key %d", seed, key)
				} else {
					require.GreaterOrEqual(t, actual, expected[key], "seed %d, key %d", seed, key)
				}
			}
		}
	}
}

func TestEncodedTokenIsBoundedAndKeepsTheNewestKeysExact(t *testing.T) {
	for _, padding := range [][]byte{nil, bytes.Repeat([]byte{0xFF}, pb.MaxKeyBytes-8)} {
		makeSpan := func(index int) keyspan.Span {
			return keyspan.FromKey(append(fmt.Appendf(nil, "%08d", 2*index), padding...))
		}
		token, merged := NewToken(7, MaxSegmentCount), NewToken(7, MaxSegmentCount)
		for index := 1; index <= 10_000; index++ {
			token.RaiseSpan(makeSpan(index), uint64(index))
		}
		encoded := token.Encode()
		require.LessOrEqual(t, len(encoded), MaxEncodedBytes)
		decoded, err := DecodeToken(encoded)
		require.NoError(t, err)
		merged.Merge(decoded)
		for index := 1; index <= 10_000; index++ {
			require.GreaterOrEqual(t, merged.GetMinTimestamp(makeSpan(index)), uint64(index))
		}
		assert.EqualValues(t, 9_998, merged.GetMinTimestamp(makeSpan(9_998)))
		assert.EqualValues(t, 9_500, token.GetMinTimestamp(makeSpan(9_500)), "Encode has coarsened the token itself")
	}
}

func TestDecodeTokenRefusesInvalidText(t *testing.T) {
	encodeStarts := func(clusterID uint64, starts ...string) string {
		message := &pb.SessionToken{ClusterId: clusterID}
		for _, start := range starts {
			message.Segments = append(message.Segments, &pb.SessionToken_Segment{Start: []byte(start)})
		}
		encoded, _ := message.MarshalVT()
		return base64.RawURLEncoding.EncodeToString(encoded)
	}
	for text, expected := range map[string]string{
		"": "0 segments", "%": "illegal base64", "_w": "decode", strings.Repeat("A", MaxEncodedBytes+1): "3801 bytes",
		encodeStarts(0, ""): "cluster ID 0", encodeStarts(1, "a"): "segment 0", encodeStarts(1, "", "b", "b"): "segment 2",
	} {
		_, err := DecodeToken(text)
		assert.ErrorContains(t, err, expected)
	}
}
