package tuple

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

var errUnterminated = errors.New("element has no terminator")

// Unpack decodes a key. An integer is returned as int64, or as uint64 if it is above math.MaxInt64.
func Unpack(key []byte) (Tuple, error) {
	input := decoder{remaining: key}
	elements, err := input.readElements(0)
	if err != nil {
		return nil, fmt.Errorf("decode tuple at offset %d: %w", len(key)-len(input.remaining), err)
	}
	return elements, nil
}

type decoder struct{ remaining []byte }

// skipEscape consumes the next byte if it marks the preceding zero byte as content.
func (input *decoder) skipEscape() bool {
	if len(input.remaining) == 0 || input.remaining[0] != escape {
		return false
	}
	input.remaining = input.remaining[1:]
	return true
}

func (input *decoder) readElements(depth int) (Tuple, error) {
	if depth > MaxDepth {
		return nil, fmt.Errorf("nesting depth %d exceeds the limit of %d", depth, MaxDepth)
	}
	elements := Tuple{}
	for len(input.remaining) > 0 {
		code := input.remaining[0]
		input.remaining = input.remaining[1:]
		if code == codeNil && depth > 0 && !input.skipEscape() {
			return elements, nil
		}
		element, err := input.readElement(code, depth)
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	if depth > 0 {
		return nil, errUnterminated
	}
	return elements, nil
}

func (input *decoder) readElement(code byte, depth int) (any, error) {
	switch code {
	case codeNil:
		return nil, nil
	case codeBytes:
		return input.readEscaped()
	case codeString:
		content, err := input.readEscaped()
		return string(content), err
	case codeNested:
		return input.readElements(depth + 1)
	case codeFloat32:
		content, err := input.readFixed(4)
		return math.Float32frombits(decodeFloat(binary.BigEndian.Uint32(content[12:]))), err
	case codeFloat64:
		content, err := input.readFixed(8)
		return math.Float64frombits(decodeFloat(binary.BigEndian.Uint64(content[8:]))), err
	case codeFalse, codeTrue:
		return code == codeTrue, nil
	case codeUUID:
		content, err := input.readFixed(len(UUID{}))
		return UUID(content), err
	}
	if code < codeZero-8 || code > codeZero+8 {
		return nil, fmt.Errorf("unsupported type code 0x%02x", code)
	}
	return input.readInteger(int(code) - codeZero)
}

// readFixed returns the next length bytes, aligned to the end of the array.
func (input *decoder) readFixed(length int) (content [16]byte, err error) {
	if len(input.remaining) < length {
		return content, fmt.Errorf("element needs %d bytes, but %d remain", length, len(input.remaining))
	}
	copy(content[len(content)-length:], input.remaining)
	input.remaining = input.remaining[length:]
	return content, nil
}

func (input *decoder) readInteger(signedLength int) (any, error) {
	length := max(signedLength, -signedLength)
	content, err := input.readFixed(length)
	if err != nil {
		return nil, err
	}
	magnitude := binary.BigEndian.Uint64(content[8:])
	if signedLength < 0 {
		magnitude ^= math.MaxUint64 >> (64 - 8*length)
	}
	switch {
	case length > 0 && magnitude>>(8*(length-1)) == 0:
		return nil, fmt.Errorf("integer of magnitude %d is not in its shortest form", magnitude)
	case signedLength < 0 && magnitude > 1<<63:
		return nil, fmt.Errorf("integer -%d does not fit in 64 bits", magnitude)
	case signedLength < 0:
		return int64(-magnitude), nil
	case magnitude > math.MaxInt64:
		return magnitude, nil
	default:
		return int64(magnitude), nil
	}
}

func (input *decoder) readEscaped() ([]byte, error) {
	content := []byte{}
	for len(input.remaining) > 0 {
		next := input.remaining[0]
		input.remaining = input.remaining[1:]
		if next == 0 && !input.skipEscape() {
			return content, nil
		}
		content = append(content, next)
	}
	return nil, errUnterminated
}

// decodeFloat is the inverse of encodeFloat.
func decodeFloat[Bits uint32 | uint64](value Bits) Bits {
	signBit := ^(^Bits(0) >> 1)
	if value&signBit == 0 {
		return ^value
	}
	return value &^ signBit
}
