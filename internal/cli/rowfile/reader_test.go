package rowfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
)

func readFirstRow(text string) (client.Row, error) {
	reader, err := NewReader(strings.NewReader(text), false)
	if err != nil {
		return client.Row{}, err
	}
	row, _, err := reader.ReadRow()
	return row, err
}

func TestTimestampForms(t *testing.T) {
	const timestamp = 1_520_000_000_123_456_000
	for field, expected := range map[string]client.Timestamp{
		`"1520000000123456000"`: timestamp, `1520000000123456000`: timestamp, `null`: 0, `"0"`: 0,
		`"2018-03-02T14:13:20.123456Z"`: timestamp, `"2018-03-02t14:13:20.123456z"`: timestamp,
		`"2018-03-02T19:43:20.123456+05:30"`: timestamp, `"2018-03-02 15:13:20.123456+01"`: timestamp,
	} {
		row, err := readFirstRow(`{"key": "k", "tuple": null, "value": "", "timestamp": ` + field + `}`)
		require.NoError(t, err, field)
		require.Equal(t, expected, row.Timestamp, field)
	}
	for _, field := range []string{
		`1520000000`, `"1520000000123456"`, `1.52e18`, `-1`, `""`, `true`, `"2018-03-02"`, `"2018-03-02T14:13:20"`,
		`"0001-01-01T00:00:00Z"`, `"1970-01-01T00:00:00Z"`, `"9999-12-31T00:00:00Z"`,
	} {
		_, err := readFirstRow(`{"key": "k", "value": "", "timestamp": ` + field + `}`)
		require.ErrorContains(t, err, "line 1: timestamp", field)
	}
}

func TestBadRowsAreExplained(t *testing.T) {
	for line, expected := range map[string]string{
		`{"id": "k", "value": ""}`:                             `"id" is unknown; a row has key, key_hex or tuple`,
		`{"key": "k", "tuple": [1], "value": ""}`:              "tuple excludes key",
		`{"tuple": [1.5], "value": ""}`:                        "tuple element 1",
		`{"key": "k", "value": "", "tidemark_export_end": {}}`: "both a row and",
		"\n\n": "no rows",
	} {
		_, err := readFirstRow(line)
		require.ErrorContains(t, err, expected)
	}
}
