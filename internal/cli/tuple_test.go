package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/tuple"
)

func TestTupleKeysInBatchesAndOutput(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{tuple.MustPack(13)}}))
	applyBatch := func(expectedCode int, lines string, flags ...string) {
		result := runner.runWithInput(lines, append([]string{"batch", "-"}, flags...)...)
		require.Equal(t, expectedCode, result.exitCode, "%s\n%s", lines, result.stderr)
	}
	applyBatch(exitSuccess, `{"op": "put", "tuple": [12, "general", 18446744073709551615], "value": "kept"}
		{"op": "put", "tuple": [12, "general", -1], "value": "deleted"}
		{"op": "put", "tuple": [12, "7", 1], "value": "purged"}
		{"op": "put", "tuple": [12, "7\u0000"], "value": "kept"}`)
	applyBatch(exitSuccess, `{"op": "delete", "tuple": [12, "general", -1]}
		{"op": "delete_range", "tuple": [ 12 , "7" ]}`, "--name", "channel")
	for _, invalid := range []string{`[]`, `null`, `"12"`, `[12, null]`, `[12.0]`, `[[12]]`, `[18446744073709551616]`,
		`[12], "key": "a"`, `[12], "prefix": "a/"`, `[12], "unbounded_end": true`} {
		applyBatch(exitInvalidInput, `{"op": "delete_range", "tuple": `+invalid+`}`)
		applyBatch(exitInvalidInput, `{"op": "delete", "tuple": `+invalid+`}`)
	}
	rows := runner.requireExit(exitSuccess, "scan", "--tuple", "12").stdout
	require.Regexp(t, `(?s)12,"7\\x00".*12,"general",18446744073709551615`, rows)
	require.NotRegexp(t, "deleted|purged", rows)

	require.Regexp(t, `Span: +tuple \(12,"7"\)`, runner.requireExit(exitSuccess, "purge", "status", "channel").stdout)
	require.Contains(t, runner.requireExit(exitSuccess, "shard", "list").stdout, `[(13), unbounded)`)
	require.Regexp(t, `(?s)Span: +tuple \(12\).*First key: +\(12,"7\\x00"\).*Last key: +\(12,"general",`,
		runner.requireExit(exitSuccess, "delete-range", "--tuple", "12", "--dry-run").stdout)
	preview := runJSON[purgePreview](runner, "delete-range", "--tuple", "12", "--dry-run")
	require.Equal(t, []string{`["\x15\f", "\x15\f\xff")`}, preview.Spans)
	require.Equal(t, `"\x15\f\x027\x00\xff\x00"`, preview.FirstKey)
}
