package cli

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/plural"
)

// isJSON reports whether --output is json.
func (app *app) isJSON() bool { return app.outputFormat == "json" }

// printResult prints result as JSON, or else calls printText with a writer that aligns
// tab-separated columns. Tag a struct's timestamps `json:"name,string"`.
func (app *app) printResult(result any, printText func(writer io.Writer)) error {
	if app.isJSON() {
		return app.printJSON(result)
	}
	writer := newTableWriter(app.stdout)
	printText(writer)
	return writer.Flush()
}

// printJSON prints a struct, or a protobuf message under its field names.
func (app *app) printJSON(result any) error {
	if message, isMessage := result.(proto.Message); isMessage {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(message)
		if err != nil {
			return err
		}
		result = json.RawMessage(encoded)
	}
	encoder := json.NewEncoder(app.stdout)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}

// printRow prints cells as one line of tab-separated columns.
func printRow(writer io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
	}
	fmt.Fprintln(writer, strings.Join(texts, "\t"))
}

// printProgress prints one line to standard error. It is safe for concurrent use.
func (app *app) printProgress(format string, arguments ...any) {
	app.progressMutex.Lock()
	defer app.progressMutex.Unlock()
	fmt.Fprintf(app.stderr, format+"\n", arguments...)
}

// confirmAction asks question on standard error, and returns an error unless the answer is yes.
func (app *app) confirmAction(question string) error {
	fmt.Fprintf(app.stderr, "%s [y/N] ", question)
	answer, err := bufio.NewReader(app.stdin).ReadString('\n')
	switch answer = strings.ToLower(strings.TrimSpace(answer)); {
	case errors.Is(err, context.Canceled):
		fmt.Fprintln(app.stderr)
	case answer == "y" || answer == "yes":
		return nil
	case err != nil && answer == "":
		fmt.Fprintln(app.stderr)
		return newInputError("no confirmation on standard input, so nothing was changed; pass --yes to skip the question")
	}
	return errors.New("not confirmed, so nothing was changed")
}

// formatData formats a key or value for a terminal: in hexadecimal with --hex, unchanged if it
// is printable text, and otherwise quoted with escapes.
func (app *app) formatData(data []byte) string {
	if app.isHex {
		return hex.EncodeToString(data)
	}
	if !utf8.Valid(data) {
		return quoteBinary(data)
	}
	text := string(data)
	if text == "" || text[0] == '"' || strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}

// byteEscapes holds each byte's form within a quoted string.
var byteEscapes = func() (escapes [256]struct {
	text   [4]byte
	length int
}) {
	for value := range escapes {
		quoted := strconv.Quote(string([]byte{byte(value)}))
		escapes[value].length = copy(escapes[value].text[:], quoted[1:len(quoted)-1])
	}
	return escapes
}()

// quoteBinary quotes data byte by byte, which is several times faster than strconv.Quote.
func quoteBinary(data []byte) string {
	quoted, length := make([]byte, 4*len(data)+2), 1
	for _, value := range data {
		*(*[4]byte)(quoted[length:]) = byteEscapes[value].text
		length += byteEscapes[value].length
	}
	quoted[0], quoted[length] = '"', '"'
	return string(quoted[:length+1])
}

// encodeData formats a key or value for JSON. A JSON string cannot hold invalid UTF-8, so for
// such data text is only a description, and exactHex belongs in the field NAME_hex.
func (app *app) encodeData(data []byte) (text, exactHex string) {
	switch {
	case app.isHex:
		return hex.EncodeToString(data), ""
	case utf8.Valid(data):
		return string(data), ""
	}
	return quoteBinary(data), hex.EncodeToString(data)
}

// formatRawSpan formats the bytes of the bounds, as JSON fields hold them.
func (app *app) formatRawSpan(span keyspan.Span) string {
	if !app.isHex {
		return span.String()
	}
	if span.IsUnbounded() {
		return fmt.Sprintf("[%x, unbounded)", span.Start)
	}
	return fmt.Sprintf("[%x, %x)", span.Start, span.End)
}

// formatTimestamp prints a timestamp in the form that flags accept, and as a time.
func formatTimestamp[T ~uint64](timestamp T) string {
	return fmt.Sprintf("%d (%s)", uint64(timestamp), hlc.Timestamp(timestamp).ToTime().Format(time.RFC3339))
}

// formatByteCount prints a size such as "1.5 GiB".
func formatByteCount(byteCount uint64) string { return humanize.IBytes(byteCount) }

// formatCount prints a count with its noun, such as "1 shard" or "9,000 shards".
func formatCount[T ~int | ~uint32 | ~uint64](count T, noun string) string {
	return plural.FormatCount(count, noun)
}

func newTableWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}
