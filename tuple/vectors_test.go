package tuple_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/tuple"
)

type vectorElement struct {
	Type, Text string
	Elements   []vectorElement
}

func decodeHex(t *testing.T, text string) []byte {
	decoded, err := hex.DecodeString(text)
	require.NoError(t, err)
	return decoded
}

func parseElements(t *testing.T, elements []vectorElement) tuple.Tuple {
	parsed := make(tuple.Tuple, len(elements))
	for index, element := range elements {
		var err error
		switch element.Type {
		case "bytes":
			parsed[index] = decodeHex(t, element.Text)
		case "string":
			parsed[index] = element.Text
		case "tuple":
			parsed[index] = parseElements(t, element.Elements)
		case "int64":
			parsed[index], err = strconv.ParseInt(element.Text, 10, 64)
		case "uint64":
			parsed[index], err = strconv.ParseUint(element.Text, 10, 64)
		case "float32":
			var value float64
			value, err = strconv.ParseFloat(element.Text, 32)
			parsed[index] = float32(value)
		case "float64":
			parsed[index], err = strconv.ParseFloat(element.Text, 64)
		case "bool":
			parsed[index], err = strconv.ParseBool(element.Text)
		case "uuid":
			parsed[index] = tuple.UUID(decodeHex(t, element.Text))
		default:
			require.Equal(t, "null", element.Type)
		}
		require.NoError(t, err)
	}
	return parsed
}

// The clients of all languages share the vectors.
func TestEncodingMatchesVectors(t *testing.T) {
	var vectors struct {
		Valid, Invalid []struct {
			Key, Error string
			Elements   []vectorElement
		}
	}
	content, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &vectors))
	require.NotEmpty(t, vectors.Valid)
	require.NotEmpty(t, vectors.Invalid)
	for _, vector := range vectors.Valid {
		expected := parseElements(t, vector.Elements)
		require.Equal(t, vector.Key, hex.EncodeToString(tuple.MustPack(expected...)))
		actual, err := tuple.Unpack(decodeHex(t, vector.Key))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, vector := range vectors.Invalid {
		_, err := tuple.Unpack(decodeHex(t, vector.Key))
		require.ErrorContains(t, err, vector.Error)
	}
}
