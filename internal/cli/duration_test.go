package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestRetentionFlag(t *testing.T) {
	const day = 24 * time.Hour
	for text, expected := range map[string]time.Duration{
		"12min": 12 * time.Minute, "1y": 365 * day, "0.2y": 73 * day, "2y30d": 760 * day, "90d": 90 * day, "500ms": 500 * time.Millisecond,
		"1h30m": 90 * time.Minute, "5m30s": 330 * time.Second, "2160h0m0s": 90 * day, "1d5min": day + 5*time.Minute,
	} {
		var actual durationFlag
		require.NoError(t, retentionFlag{&actual}.Set(text), text)
		require.Equal(t, expected, time.Duration(actual), text)
	}
	for _, text := range []string{"12m", "1.5m", "1y6m", "6m15d", "+3m"} {
		require.ErrorContains(t, retentionFlag{new(durationFlag)}.Set(text), "minutes or months", text)
	}
	for _, text := range []string{"", "12", "y", "-1y", "300y", "12mo", "12M", "5mins"} {
		require.ErrorContains(t, retentionFlag{new(durationFlag)}.Set(text), "expected a duration", text)
	}
}

func TestCommandsRefuseLikelyMistakesThatRemoveData(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	runner.requireExit(exitSuccess, "put", "a/1", "kept")
	allKeys := writeTestFile(t, `{"op": "delete_range", "unbounded_start": true, "unbounded_end": true}`)
	for _, test := range []struct {
		expected  string
		arguments []string
	}{
		{"minutes or months", []string{"delete-range", "--prefix", "a/", "--written-before", "12m", "--yes"}},
		{"minutes or months", []string{"purge", "settings", "--receipt-retention", "12m"}},
		{"--allow-large", []string{"delete-range", "--all", "--yes"}},
		{"--allow-large", []string{"delete-range", "--unbounded-start", "--unbounded-end", "--seal", "--yes"}},
		{"--allow-large", []string{"batch", allKeys}},
	} {
		require.Contains(t, runner.requireExit(exitInvalidInput, test.arguments...).stderr, test.expected, test.arguments)
	}
	require.Contains(t, runJSON[purgePreview](runner, "delete-range", "--all", "--dry-run").Refusal, "--allow-large")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--written-before", "1y", "--yes")
	require.Equal(t, []string{"a/1=kept"}, runner.readRows("scan", "--all"))
	runner.requireExit(exitSuccess, "batch", allKeys, "--allow-large")
	require.Empty(t, runner.readRows("scan", "--all"))
}
