package workload

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/tuple"
)

// The kinds of row, which are the third element of a key (tenant, channel, kind, sequence).
const (
	kindMessage = iota
	kindIndex
	// kindMention is the extra row of a cross-shard write.
	kindMention
	// These belong to Shape.HasFullPosts. The last two have one key in a channel, without a sequence.
	kindNonce
	kindAuthor
	kindArchived
	kindTotal
)

const (
	// tenantNamePrefix keeps the workload's range deletes away from other data.
	tenantNamePrefix = "load-"
	tenantDigitCount = 6
	// channelKeyBytes is the size of a string element and of an integer element from 1 to 255.
	channelKeyBytes = (len(tenantNamePrefix) + tenantDigitCount + 2) + 2

	// writeIDBytes is the length of the number with which every value begins. IDs start at the
	// run's start time in nanoseconds, so a lower ID marks a row of an earlier run.
	writeIDBytes    = 8
	indexValueBytes = 24
	// sizeDeviation is the standard deviation of the logarithm of a message's size.
	sizeDeviation = 0.8
)

func getTenantKey(tenantNumber int) []byte {
	return tuple.AppendString(nil, fmt.Sprintf("%s%0*d", tenantNamePrefix, tenantDigitCount, tenantNumber))
}

// parseTenantNumber returns the tenant of a key that this package encoded.
func parseTenantNumber(key string) (int, bool) {
	digits, found := strings.CutPrefix(key[min(len(key), 1):], tenantNamePrefix)
	if !found || len(digits) < tenantDigitCount {
		return 0, false
	}
	number, err := strconv.Atoi(digits[:tenantDigitCount])
	return number, err == nil
}

func newTupleSpan(prefix []byte) client.Span { return client.NewSpan(tuple.GetSpan(prefix)) }

func appendChannelKey(key []byte, target *channel) []byte {
	return append(key, target.key[:]...)
}

func appendKindKey(key []byte, target *channel, kind uint64) []byte {
	return tuple.AppendUint(appendChannelKey(key, target), kind)
}

// isTotalKey reports whether key is a channel's counter.
func isTotalKey(key []byte) bool {
	var buffer [2]byte
	return len(key) > channelKeyBytes && bytes.Equal(key[channelKeyBytes:], tuple.AppendUint(buffer[:0], kindTotal))
}

func appendPositionKey(key []byte, target *channel, kind, position uint64) []byte {
	return tuple.AppendUint(appendKindKey(key, target, kind), position)
}

// getMessagePosition returns the key element that orders a message in its channel. It fits an int64.
func (shape *Shape) getMessagePosition(sequence uint64) uint64 {
	if shape.HasRandomKeys {
		return rand.NewPCG(sequence, sequence).Uint64() >> 1
	}
	return sequence
}

func (shape *Shape) appendRowKey(key []byte, target *channel, kind, sequence uint64) []byte {
	position := sequence
	if kind == kindMessage {
		position = shape.getMessagePosition(sequence)
	}
	key = appendPositionKey(key, target, kind, position)
	if shape.KeyPaddingBytes == 0 {
		return key
	}
	source := getRandomText()
	offset := rand.NewPCG(xxhash.Sum64(target.key[:]), sequence).Uint64() % uint64(len(source)-shape.KeyPaddingBytes)
	return tuple.AppendString(key, source[offset:][:shape.KeyPaddingBytes])
}

// getRandomText returns the source of key padding.
var getRandomText = sync.OnceValue(func() string { return base64.RawURLEncoding.EncodeToString(getRandomBytes()) })

// getRandomBytes returns the source of value contents. It is large enough that two values in one
// table block rarely share a substring.
var getRandomBytes = sync.OnceValue(func() []byte {
	content := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	return content
})

func drawMessageSize(random *rand.Rand, meanBytes int) int {
	size := float64(meanBytes) * math.Exp(sizeDeviation*random.NormFloat64()-sizeDeviation*sizeDeviation/2)
	return max(writeIDBytes, int(min(size+0.5, maxValueBytes)))
}

// appendValue appends size bytes: writeID, then excerpts of Text, or else random chunks. Unless HasIncompressibleValues is set,
// each chunk occurs twice, so that the value compresses about 2:1.
func (shape *Shape) appendValue(value []byte, random *rand.Rand, writeID uint64, size int) []byte {
	const maxChunkBytes = 512
	source := getRandomBytes()
	end := len(value) + size
	value = binary.BigEndian.AppendUint64(value, writeID)
	for len(value) < end && len(shape.Text) > 0 {
		excerpt := shape.Text[random.IntN(len(shape.Text)):]
		value = append(value, excerpt[:min(len(excerpt), end-len(value))]...)
	}
	for len(value) < end {
		chunkBytes := min((end-len(value)+1)/2, maxChunkBytes)
		chunk := source[random.IntN(len(source)-maxChunkBytes):][:chunkBytes]
		if value = append(value, chunk...); !shape.HasIncompressibleValues {
			value = append(value, chunk...)
		}
	}
	return value[:end]
}
