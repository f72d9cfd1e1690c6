package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestExportInPartsEqualsOneFileAndResumes(t *testing.T) {
	t.Parallel()
	const rowCount = 500
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	single := runner.exportRows("t/", rowCount)
	readRowLines := func(paths ...string) (rows []string) {
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			lines := strings.Split(strings.TrimSpace(string(content)), "\n")
			require.Contains(t, lines[len(lines)-1], fmt.Sprintf(`"row_count":%d}`, len(lines)-2))
			rows = append(rows, lines[1:len(lines)-1]...)
		}
		return rows
	}
	expected := readRowLines(single)
	for _, index := range []int{50, 200, 300, 450} {
		runner.requireExit(exitSuccess, "shard", "split", strings.Split(expected[index], `"`)[3])
	}
	require.EqualValues(t, rowCount, runJSON[countRecord](runner, "count", "--prefix", "t/").RowCount)

	directory := filepath.Join(t.TempDir(), "parts [1]")
	arguments := []string{"export", "--prefix", "t/", "--parts", "3", "--rate", "1MiB", directory}
	runner.requireExit(exitSuccess, arguments...)
	var paths []string
	for number := 1; number <= 3; number++ {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("part-%03d-of-003.jsonl", number)))
	}
	require.Equal(t, expected, readRowLines(paths...))
	require.Contains(t, runner.requireExit(exitInvalidInput, arguments...).stderr, "--resume")

	arguments = append(arguments, "--resume")
	runner.requireExit(exitSuccess, "put", "t/later", "value")
	for _, path := range paths[1:] {
		require.NoError(t, os.Truncate(path, 1000))
	}
	runner.requireExit(exitSuccess, arguments...)
	require.Equal(t, expected, readRowLines(paths...))
	require.Equal(t, importCounts{Superseded: rowCount}, runJSON[importCounts](runner, append([]string{"import"}, paths...)...))

	for _, missing := range paths {
		require.NoError(t, os.Rename(missing, missing+".moved"))
		require.Contains(t, runner.requireExit(exitInvalidInput, arguments...).stderr, "not one whole export")
		require.NoError(t, os.Rename(missing+".moved", missing))
	}
	runner.requireExit(exitInvalidInput, "export", "--prefix", "t/", "--parts", "2")
	runner.requireExit(exitInvalidInput, "export", "--prefix", "t/", "--parts", "0", directory)
	runner.requireExit(exitInvalidInput, "export", "--prefix", "t/", "--parts", "2", single)
}
