package admission

import (
	"bytes"
	"hash/fnv"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// maxElementBytes limits the part of a key that one level of a path covers, and unseparatedBytes is that part of a key without structure.
	maxElementBytes, unseparatedBytes = 64, 8
	// separators end an element of a key that is no tuple.
	separators = "/:|\x00"
)

// The type codes of package tuple.
const (
	codeBytes, codeString, codeUUID       = 0x01, 0x02, 0x30
	codeMinInteger, codeZero, codeMaxUint = 0x0c, 0x14, 0x1c
	uuidBytes                             = 16
)

// HashPrefixes returns the hashes of the first two elements of key. In most data models, one of them names the tenant.
func HashPrefixes(key []byte) (first, second uint64) {
	length := getElementLength(key)
	rest := key[length:]
	return hashText(key[:length]), hashText(rest[:getElementLength(rest)])
}

// getElementLength returns the length of the first element of a tuple, or of a key with separators.
func getElementLength(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	key = key[:min(len(key), maxElementBytes)]
	length := unseparatedBytes
	switch code := int(key[0]); {
	case code == codeBytes || code == codeString:
		if length = bytes.IndexByte(key, 0) + 1; length == 0 {
			length = len(key)
		}
	case code >= codeMinInteger && code <= codeMaxUint:
		length = 1 + max(code-codeZero, codeZero-code)
	case code == codeUUID && len(key) > uuidBytes && bytes.ContainsFunc(key[:1+uuidBytes], isNotText): // The code is also the digit 0.
		length = 1 + uuidBytes
	default:
		if index := bytes.IndexAny(key[1:], separators); index >= 0 {
			length = index + 2
		}
	}
	return min(length, len(key))
}

func isNotText(character rune) bool { return character < ' ' || character > '~' }

// hashText is FNV-1a, which unlike hash/maphash has the same result in each run of a simulation.
func hashText[Text string | []byte](text Text) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(text)) // It cannot fail.
	return hash.Sum64()
}

// GetKey returns the key whose prefixes stand for request.
func GetKey(request *pb.Request) []byte {
	switch {
	case request.Write != nil:
		return request.Write.GetHomeKey()
	case request.Scan != nil:
		return request.Scan.Span.GetStart()
	case len(request.MultiGet.GetKeys()) > 0:
		return request.MultiGet.Keys[0]
	case len(request.MultiScan.GetSpans()) > 0:
		return request.MultiScan.Spans[0].GetStart()
	case len(request.GetTimestamp.GetSpans()) > 0:
		return request.GetTimestamp.Spans[0].GetStart()
	case request.GetUsage != nil:
		return request.GetUsage.Span.GetStart()
	default:
		return request.Get.GetKey()
	}
}
