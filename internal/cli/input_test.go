package cli

import (
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/tuple"
)

// newOfflineRunner returns a runner whose endpoint is a listener of the test that never answers.
func newOfflineRunner(t *testing.T) commandRunner {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return commandRunner{t, []string{"--endpoints", listener.Addr().String(), "--timeout", "200ms"}}
}

func TestBadCommandLinesAreRefusedBeforeConnecting(t *testing.T) {
	runner := newOfflineRunner(t)
	directory := filepath.Join(t.TempDir(), "unused")
	start := "start --data-dir " + directory
	for commandLine, expectedMessage := range map[string]string{
		"frobnicate":                                   "unknown command",
		"local frobnicate":                             "unknown command",
		"put key":                                      "accepts 2 arg(s)",
		"put key value --output xml":                   `--output is "xml"`,
		"put zz 00 --hex":                              `KEY "zz" is not hexadecimal`,
		"put --tuple 12,,3 value":                      "element 2 is empty",
		"put --tuple 012 value":                        "leading zeros",
		"get key --at 1700000000":                      "the unit is Unix nanoseconds",
		"get key --at yesterday":                       "expected Unix nanoseconds",
		"get key --endpoints host":                     `"host", expected host:port`,
		"scan":                                         "no span given",
		"scan --prefix a --limit 0":                    "--limit is 0",
		"scan --prefix a --prefix b":                   "2 spans, expected 1",
		"scan --start b --end a":                       "inverted",
		"scan --start a":                               "needs one --end",
		"delete-range --yes":                           "no span given",
		"delete-range --yes --prefix=":                 "--prefix is empty",
		"delete-range --yes --tuple=":                  "element 1 is empty",
		"delete-range --yes --tuple=12,":               "element 2 is empty",
		"delete-range --start a --end=":                "--end is empty",
		"delete-range --all --prefix a/":               "--all cannot be combined",
		"delete-range --yes --prefix t/12":             `also matches "t/123"`,
		"export --prefix t/café":                       `as in "t/café/"`,
		"role grant chat read --prefix t/12":           "ends in a letter or digit",
		"delete-range --prefix a b":                    "unknown command",
		"delete-range --all --cutoff 0":                "before 1971",
		"delete-range --all --cutoff=":                 "expected Unix nanoseconds",
		"scan --all --written-before 90":               "unknown flag",
		"delete-range --written-before 9":              "expected a duration with a unit",
		"batch " + directory:                           "no such file",
		"start":                                        "--data-dir is required",
		start + " --memory 4":                          "--memory is 4 bytes",
		start + " --history 2d":                        "must exceed --history",
		start + " --advertise 0.0.0.0:1":               "--advertise is",
		start + " --join a,b":                          `--join has the address "a"`,
		"local start":                                  "--dir is required",
		"local stop --dir " + directory:                "holds no local cluster",
		"local start --nodes 0 --dir " + directory:     "--nodes is 0",
		"local start --history 1ms --dir " + directory: "--history is 1ms",
	} {
		result := runner.requireExit(exitInvalidInput, strings.Fields(commandLine)...)
		require.Contains(t, result.stderr, expectedMessage, commandLine)
		require.Empty(t, result.stdout, commandLine)
	}
	require.NoDirExists(t, directory)
}

func TestBadBatchFilesNameTheLine(t *testing.T) {
	runner := newOfflineRunner(t)
	largePut := `{"op": "put", "key": "k", "value": "` + strings.Repeat("v", pb.MaxValueBytes) + "\"}\n"
	for content, expectedMessage := range map[string]string{
		"\n \n":                                              "no operations",
		"\n\nput a b":                                        "line 3",
		`{"op": "upsert"}`:                                   `line 1: op is "upsert"`,
		`{"op": "put", "key": "k"}`:                          `"value" is missing`,
		`{"op": "put", "vaule": ""}`:                         `"vaule"`,
		`{"op": "put", "key": "k", "value": 1}`:              "/value",
		`{"op": "delete", "key": "a", "key": "b"}`:           "duplicate",
		`{"op": "delete", "key": "a"} {"op": "delete"}`:      "after top-level value",
		"{\"op\": \"delete\", \"key\": \"caf\xe9\"}":         "invalid UTF-8",
		`{"op": "delete", "key": "a", "end": "b"}`:           "belongs to another op",
		`{"op": "delete_range", "start": "a"}`:               "end is empty",
		`{"op": "delete_range", "prefix": ""}`:               "prefix is empty",
		`{"op": "delete_range", "start": "b", "end": "a"}`:   "inverted",
		`{"op": "delete_range", "prefix": "t/12"}`:           "ends in a letter or digit",
		`{"op": "delete_range", "prefix": "a", "end": "ab"}`: "either start and end, or prefix",
		strings.Repeat(largePut, 5):                          "line 4: the batch reaches",
	} {
		require.Contains(t, runner.requireExit(exitInvalidInput, "batch", writeTestFile(t, content)).stderr, expectedMessage)
	}
}

func TestUnreachableClusterIsReportedAsUnavailable(t *testing.T) {
	runner := newOfflineRunner(t)
	for _, commandLine := range []string{"put key value", "get key", "status", "verify"} {
		runner.requireExit(exitUnavailable, strings.Fields(commandLine)...)
	}
}

func TestParseTuple(t *testing.T) {
	actual, err := parseTuple(`-7, general chat ,"12","a,\"b\x00",18446744073709551615,""`)
	require.NoError(t, err)
	require.Equal(t, tuple.MustPack(-7, "general chat", "12", "a,\"b\x00", uint64(1<<64-1), ""), actual)
	elements, err := tuple.Unpack(actual)
	require.NoError(t, err)
	reparsed, err := parseTuple(elements.String())
	require.NoError(t, err)
	require.Equal(t, actual, reparsed)
}

type testSettings struct {
	zone, dataDirectory, listen string
	join                        []string
	history                     durationFlag
}

func newTestFlags(settings *testSettings) *pflag.FlagSet {
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	flags.StringVar(&settings.zone, "zone", "", "")
	flags.StringVar(&settings.dataDirectory, "data-dir", "", "")
	flags.StringVar(&settings.listen, "listen", "default", "")
	flags.StringSliceVar(&settings.join, "join", nil, "")
	flags.Var(&settings.history, "history", "")
	return flags
}

func TestFlagOverridesEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("TIDEMARK_ZONE", "environment")
	t.Setenv("TIDEMARK_DATA_DIR", "environment")
	for name, content := range listSavedForms(t, "# comment\nzone: file\ndata-dir: file\nhistory: 2d\njoin:\n  - a:1\n  - b:2\n") {
		var actual testSettings
		flags := newTestFlags(&actual)
		require.NoError(t, flags.Parse([]string{"--zone=flag"}))
		require.NoError(t, applyEnvironment(flags))
		require.NoError(t, applyConfigFile(flags, writeTestFile(t, content)), name)
		require.Equal(t, testSettings{"flag", "environment", "default", []string{"a:1", "b:2"}, durationFlag(48 * time.Hour)}, actual, name)
	}
}

func TestBadConfigurationIsNamed(t *testing.T) {
	runner := newOfflineRunner(t)
	for content, expectedMessage := range map[string]string{
		"zone: a\ndata_dir: b":    "line 2: data_dir: unknown key",
		"history: 4":              `line 1: history: invalid argument "4"`,
		"memory: 1,5GiB":          "expected a size",
		"zone: [a, b]":            "line 1: zone: expected one value",
		"zone:":                   "line 1: zone: expected one value",
		"zone: a\nzone: b":        "already defined",
		"zone: a\n---\nmemory: 1": "expected one YAML document",
		"zone: 'a":                "yaml:",
	} {
		require.Contains(t, runner.requireExit(exitInvalidInput, "start", "--config", writeTestFile(t, content)).stderr, expectedMessage)
	}
	t.Setenv("TIDEMARK_HISTORY", "soon")
	require.Contains(t, runner.requireExit(exitInvalidInput, "start").stderr, "environment variable TIDEMARK_HISTORY")
}

func TestQuotedBinaryDataParsesBack(t *testing.T) {
	var data []byte
	for value := range 256 {
		data = append(data, byte(value))
	}
	quoted := quoteBinary(data)
	require.Regexp(t, `^[ -~]+$`, quoted)
	actual, err := strconv.Unquote(quoted)
	require.NoError(t, err)
	require.Equal(t, string(data), actual)
}
