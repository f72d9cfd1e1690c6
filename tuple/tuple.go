// Package tuple encodes keys as tuples, in FoundationDB's tuple format. Encoded tuples sort as
// their elements do, and the span of one tuple never holds a key of another: the span of ("12")
// excludes ("123") and ("12\x00").
//
// An element is nil, []byte, string, Tuple, an integer of up to 64 bits, float32, float64, bool or
// UUID. Elements of different types sort in that order.
package tuple

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

// Tuple is a list of elements.
type Tuple []any

// UUID is a 16-byte identifier in network byte order.
type UUID [16]byte

// MaxDepth is the deepest nesting of tuples that Pack and Unpack accept.
const MaxDepth = 64

const (
	codeNil     = 0x00
	codeBytes   = 0x01
	codeString  = 0x02
	codeNested  = 0x05
	codeZero    = 0x14 // An integer of n bytes has codeZero+n, or codeZero-n if it is negative.
	codeFloat32 = 0x20
	codeFloat64 = 0x21
	codeFalse   = 0x26
	codeTrue    = 0x27
	codeUUID    = 0x30
	// escape follows a zero byte that is content rather than a terminator. No element begins with it.
	escape = 0xff
)

// Pack encodes elements as a key.
func Pack(elements ...any) ([]byte, error) { return appendElements(nil, elements, 0) }

// MustPack is like Pack, but panics if an element has an unsupported type.
func MustPack(elements ...any) []byte {
	key, err := Pack(elements...)
	if err != nil {
		panic(err)
	}
	return key
}

// GetSpan returns the range [start, end) that holds the encoded tuple and every tuple that extends
// it with more elements. Use it instead of a byte prefix, which for a final string element also
// matches longer strings that continue with a zero byte.
func GetSpan(encoded []byte) (start, end []byte) {
	return bytes.Clone(encoded), append(encoded[:len(encoded):len(encoded)], escape)
}

// AppendString appends a string element to an encoded tuple.
func AppendString(key []byte, value string) []byte {
	return appendEscaped(append(key, codeString), value)
}

// AppendBytes appends a byte string element to an encoded tuple.
func AppendBytes(key, value []byte) []byte { return appendEscaped(append(key, codeBytes), value) }

// AppendUint appends an integer element to an encoded tuple.
func AppendUint(key []byte, value uint64) []byte {
	length := (bits.Len64(value) + 7) / 8
	return appendLowBytes(append(key, byte(codeZero+length)), value, length)
}

// AppendInt appends an integer element to an encoded tuple.
func AppendInt(key []byte, value int64) []byte {
	if value >= 0 {
		return AppendUint(key, uint64(value))
	}
	magnitude := -uint64(value)
	length := (bits.Len64(magnitude) + 7) / 8
	return appendLowBytes(append(key, byte(codeZero-length)), ^magnitude, length)
}

func appendLowBytes(key []byte, value uint64, length int) []byte {
	var buffer [8]byte
	binary.BigEndian.PutUint64(buffer[:], value)
	return append(key, buffer[8-length:]...)
}

func appendEscaped[Text string | []byte](key []byte, value Text) []byte {
	for index := range len(value) {
		key = append(key, value[index])
		if value[index] == 0 {
			key = append(key, escape)
		}
	}
	return append(key, 0)
}

// encodeFloat maps IEEE 754 bits to an unsigned integer with the same order.
func encodeFloat[Bits uint32 | uint64](value Bits) Bits {
	signBit := ^(^Bits(0) >> 1)
	if value&signBit != 0 {
		return ^value
	}
	return value | signBit
}

func appendElements(key []byte, elements []any, depth int) ([]byte, error) {
	if depth > MaxDepth {
		return nil, fmt.Errorf("tuple nesting depth %d exceeds the limit of %d", depth, MaxDepth)
	}
	for index, element := range elements {
		switch value := element.(type) {
		case nil:
			key = append(key, codeNil)
			if depth > 0 {
				key = append(key, escape)
			}
		case Tuple:
			nested, err := appendElements(append(key, codeNested), value, depth+1)
			if err != nil {
				return nil, err
			}
			key = append(nested, 0)
		default:
			if key = appendScalar(key, element); key == nil {
				return nil, fmt.Errorf("tuple element %d has unsupported type %T", index, element)
			}
		}
	}
	return key, nil
}

// appendScalar returns nil if element has an unsupported type.
func appendScalar(key []byte, element any) []byte {
	switch value := element.(type) {
	case []byte:
		return AppendBytes(key, value)
	case string:
		return AppendString(key, value)
	case int:
		return AppendInt(key, int64(value))
	case int8:
		return AppendInt(key, int64(value))
	case int16:
		return AppendInt(key, int64(value))
	case int32:
		return AppendInt(key, int64(value))
	case int64:
		return AppendInt(key, value)
	case uint:
		return AppendUint(key, uint64(value))
	case uint8:
		return AppendUint(key, uint64(value))
	case uint16:
		return AppendUint(key, uint64(value))
	case uint32:
		return AppendUint(key, uint64(value))
	case uint64:
		return AppendUint(key, value)
	case float32:
		return binary.BigEndian.AppendUint32(append(key, codeFloat32), encodeFloat(math.Float32bits(value)))
	case float64:
		return binary.BigEndian.AppendUint64(append(key, codeFloat64), encodeFloat(math.Float64bits(value)))
	case bool:
		if value {
			return append(key, codeTrue)
		}
		return append(key, codeFalse)
	case UUID:
		return append(append(key, codeUUID), value[:]...)
	default:
		return nil
	}
}
