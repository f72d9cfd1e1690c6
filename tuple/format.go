package tuple

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// String lists the elements, separated by commas, with strings in double quotes.
func (elements Tuple) String() string {
	texts := make([]string, len(elements))
	for index, element := range elements {
		switch element := element.(type) {
		case string:
			texts[index] = fmt.Sprintf("%q", element)
		case []byte:
			texts[index] = fmt.Sprintf("b%q", element)
		case Tuple:
			texts[index] = "(" + element.String() + ")"
		case UUID:
			texts[index] = fmt.Sprintf("uuid(%x)", element[:])
		case float32, float64:
			texts[index] = fmt.Sprintf("%T(%[1]v)", element)
		default:
			texts[index] = fmt.Sprint(element)
		}
	}
	return strings.Join(texts, ",")
}

// DescribeKey formats key for display, such as (12,"general"), and reports whether it is shown as a tuple. Text, and a key
// that begins with a zero byte, is quoted even if it would decode.
func DescribeKey(key []byte) (text string, isTuple bool) {
	stem := bytes.TrimRight(key, "\x00")
	isText := utf8.Valid(stem) && !bytes.ContainsFunc(stem, unicode.IsControl)
	if elements, err := Unpack(key); err == nil && !isText && key[0] != codeNil {
		return "(" + elements.String() + ")", true
	}
	return strconv.Quote(string(key)), false
}

// DescribeSpan formats [start, end) for display, and reports whether a bound is shown as a tuple. An empty end is unbounded.
func DescribeSpan(start, end []byte) (text string, hasTuple bool) {
	if _, tupleEnd := GetSpan(start); bytes.Equal(end, tupleEnd) {
		if text, isTuple := DescribeKey(start); isTuple {
			return "tuple " + text, true
		}
	}
	startText, isStartTuple := describeBound(start)
	endText, isEndTuple := describeBound(end)
	if len(end) == 0 {
		endText = "unbounded"
	}
	return "[" + startText + ", " + endText + ")", isStartTuple || isEndTuple
}

// describeBound is DescribeKey for a key that may end within an element, as shard boundaries do.
// It returns (12,"gen"...) for an unterminated string, and (12)+"\x16\x01" for any other remainder.
func describeBound(key []byte) (text string, isTuple bool) {
	if text, isTuple := DescribeKey(key); isTuple {
		return text, true
	}
	if text, isTuple := DescribeKey(append(slices.Clip(key), 0)); isTuple && strings.HasSuffix(text, `")`) {
		return strings.TrimSuffix(text, ")") + "...)", true
	}
	var decodedLength int
	if ends := ListElementEnds(key); len(ends) > 0 {
		decodedLength = ends[len(ends)-1]
	}
	if text, isTuple := DescribeKey(key[:decodedLength]); isTuple {
		return fmt.Sprintf("%s+%q", text, key[decodedLength:]), true
	}
	return DescribeKey(key)
}

// ListElementEnds returns the length of each prefix of key that is a non-empty tuple.
func ListElementEnds(key []byte) (ends []int) {
	for input := (decoder{remaining: key}); len(input.remaining) > 0; ends = append(ends, len(key)-len(input.remaining)) {
		code := input.remaining[0]
		input.remaining = input.remaining[1:]
		if _, err := input.readElement(code, 0); err != nil {
			break
		}
	}
	return ends
}
