package rowfile

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// The values of Header.Version.
const (
	RowsFormatVersion = 1
	// VersionsFormatVersion marks an export with --versions, so that no release imports it.
	VersionsFormatVersion = 2
)

// Line is one line of an export file: the header, a row or the footer.
type Line struct {
	Header    *Header `json:"tidemark_export,omitzero"`
	Key       *string `json:"key,omitzero"`
	KeyHex    *string `json:"key_hex,omitzero"`
	Value     *string `json:"value,omitzero"`
	ValueHex  *string `json:"value_hex,omitzero"`
	Timestamp uint64  `json:"timestamp,string,omitzero"`
	Footer    *Footer `json:"tidemark_export_end,omitzero"`
	// Only an export with --versions has these.
	LoadedTimestamp      uint64 `json:"loaded_timestamp,string,omitzero"`
	DeletedTimestamp     uint64 `json:"deleted_timestamp,string,omitzero"`
	OverwrittenTimestamp uint64 `json:"overwritten_timestamp,string,omitzero"`
}

// Header is the first line of an export. ReadTimestamp is its as-of time.
type Header struct {
	Version       int    `json:"version"`
	ClusterID     uint64 `json:"cluster_id,string,omitzero"`
	ReadTimestamp uint64 `json:"read_timestamp,string"`
	// StartTimestamp is the earliest read timestamp that an export with --versions covers.
	StartTimestamp uint64 `json:"start_timestamp,string,omitzero"`
	// An empty bound means none.
	StartHex string `json:"start_hex"`
	EndHex   string `json:"end_hex"`
	HoldID   string `json:"hold_id"`
}

// Footer is the last line of a complete export.
type Footer struct {
	RowCount uint64 `json:"row_count"`
}

// GetSpan returns the exported span. It fails for an unknown version.
func (header *Header) GetSpan() (span keyspan.Span, err error) {
	if header.Version != RowsFormatVersion && header.Version != VersionsFormatVersion {
		return span, fmt.Errorf("the export has version %d, expected %d", header.Version, RowsFormatVersion)
	}
	if span.Start, err = hex.DecodeString(header.StartHex); err == nil {
		span.End, err = hex.DecodeString(header.EndHex)
	}
	return span, err
}

// CopyWithSpan returns a copy of header for span.
func (header *Header) CopyWithSpan(span keyspan.Span) *Header {
	copied := *header
	copied.StartHex, copied.EndHex = hex.EncodeToString(span.Start), hex.EncodeToString(span.End)
	return &copied
}

// AppendRow appends the line of one row. The timestamps of line that are not zero follow key and value.
func AppendRow(buffer, key, value []byte, line *Line) []byte {
	buffer = appendData(appendData(buffer, `{"key`, key), `,"value`, value)
	appendTimestamp := func(prefix string, timestamp uint64) {
		if timestamp != 0 {
			buffer = append(strconv.AppendUint(append(buffer, prefix...), timestamp, 10), '"')
		}
	}
	appendTimestamp(`,"timestamp":"`, line.Timestamp)
	appendTimestamp(`,"loaded_timestamp":"`, line.LoadedTimestamp)
	appendTimestamp(`,"deleted_timestamp":"`, line.DeletedTimestamp)
	appendTimestamp(`,"overwritten_timestamp":"`, line.OverwrittenTimestamp)
	return append(buffer, "}\n"...)
}

// appendData completes the field that prefix begins: with text if data is UTF-8, and otherwise in hexadecimal.
func appendData(buffer []byte, prefix string, data []byte) []byte {
	buffer = append(buffer, prefix...)
	if !utf8.Valid(data) {
		return append(hex.AppendEncode(append(buffer, `_hex":"`...), data), '"')
	}
	buffer, _ = jsontext.AppendQuote(append(buffer, `":`...), data) // Only invalid UTF-8 fails.
	return buffer
}
