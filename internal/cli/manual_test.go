package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// readProcedure returns the shell blocks from heading to the next second-level heading of a page of the manual.
func readProcedure(t *testing.T, page, heading string) (blocks []string) {
	content, err := os.ReadFile(filepath.Join("../../docs", page))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(content), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, "\n"+match[1])
	}
	require.NotEmpty(t, blocks, "%s has no shell block under %q", page, heading)
	return blocks
}

// runProcedure runs script against a new node, confirms its questions, and compares the output of each line with "# prints TEXT".
func runProcedure(t *testing.T, settings []string, script string) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("the procedures need jq")
	}
	script = regexp.MustCompile(`(?m)^(.*?) +# prints (.*)$`).ReplaceAllString(script, `test "$$($1)" = "$2"`)
	require.Contains(t, script, `test "`)
	executable, err := os.Executable()
	require.NoError(t, err)
	directory, cluster := t.TempDir(), localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: settings})
	require.NoError(t, os.Symlink(executable, filepath.Join(directory, "tidemark")))
	const listValues = `list_values() { tidemark scan --all --output json | jq -r '[.rows[].value] | join(",")'; }` + "\n"
	shell := exec.CommandContext(t.Context(), "bash", "-euxo", "pipefail", "-c", "exec < <(yes)\n"+listValues+script)
	shell.Dir = directory
	shell.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "TIDEMARK_ENDPOINTS="+cluster.GetEndpoints()[0],
		"TIDEMARK_CUTOFF_TIMEOUT=20s")
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestTutorial(t *testing.T) {
	t.Parallel()
	runProcedure(t, nil, strings.Join(readProcedure(t, "tutorial.md", "Tutorial: a chat channel"), ""))
}

func TestTutorialPolicyRemovesOnlyMessages(t *testing.T) {
	t.Parallel()
	blocks := readProcedure(t, "tutorial.md", "Tutorial: a chat channel")
	policies := blocks[slices.IndexFunc(blocks, func(block string) bool { return strings.Contains(block, "retention set") })]
	runProcedure(t, nil, `
for key in 12,general,state,member,alice 12,general,state,total 12,random,state,member,bob 13,general,data,message,1; do
  tidemark put --tuple $key ${key//,/-}
done
tidemark put --tuple 12,general,data,message,1 expired`+strings.ReplaceAll(policies, "30d", "1s")+`
while [[ $(list_values) == *expired* ]]; do sleep 1; ((SECONDS < 300)); done
list_values # prints ,12-general-state-member-alice,12-general-state-total,12-random-state-member-bob,13-general-data-message-1`)
}

// A call that sets the policy is lost.
func TestTutorialChannelTakesNoPostWithoutItsPolicy(t *testing.T) {
	t.Parallel()
	blocks := readProcedure(t, "tutorial.md", "Tutorial: a chat channel")
	posts, _, _ := strings.Cut(blocks[2], "\nlast=")
	runProcedure(t, nil, "set +eu"+strings.Replace(blocks[0], "tidemark retention", "false", 1)+"created=${created:-1}"+blocks[1]+"joined=${joined:-1}"+posts+`
post_message n1 hello
tidemark scan --all --output json | jq '.rows | length' # prints 0`)
}

func TestProcedureMigratesUnderConcurrentWrites(t *testing.T) {
	t.Parallel()
	jobCreation, remainder, _ := strings.Cut(strings.TrimSpace(readProcedure(t, "export-import.md", "Migrate from another store")[0]), "\n")
	runProcedure(t, nil, jobCreation+`
for key in a b c d/1; do echo '{"key": "'$key'", "value": "old"}' >snapshot-${key:0:1}.jsonl; done
printf '{"key": "total", "value_hex": "%016x%016x"}' 43 1 >snapshot-total.jsonl
printf '{"key": "total", "value_hex": "%016x%016x"}' 44 1 >counters.jsonl
tidemark put b new
tidemark delete c
tidemark delete-range --prefix d/ --yes
`+remainder+`
tidemark add total 1
tidemark get-counter total --output json | jq -r .total # prints 45
tidemark delete total
list_values # prints old,new`)
}

// The application purges a channel in both stores after the source has written the file of its counters.
func TestProcedureMigratesNoPurgedCounter(t *testing.T) {
	t.Parallel()
	procedure := readProcedure(t, "export-import.md", "Migrate from another store")[0]
	runProcedure(t, nil, `
printf '{"key": "general/total", "value_hex": "%016x%016x"}' 43 1 | tee snapshot-1.jsonl >counters.jsonl
echo '{"key": "kept", "value": "old"}' >snapshot-2.jsonl`+
		regexp.MustCompile(`(?m)^tidemark import .*counters.jsonl`).ReplaceAllString(procedure, "tidemark delete-range --prefix general/ --yes\n$0")+`
list_values # prints old`)
}

func TestProcedureUndoesAPurgeAndReturnsToAnExport(t *testing.T) {
	t.Parallel()
	blocks := readProcedure(t, "export-import.md", "Undo a purge")
	runProcedure(t, nil, `
tidemark put acme/1 first
tidemark delete-range --prefix acme/ --name mistake --yes
tidemark put acme/2 second`+blocks[0]+`
list_values # prints first,second
tidemark export --prefix acme/ acme.jsonl
tidemark put acme/3 third`+blocks[1]+`
list_values # prints first,second`)
}

func TestProcedureRestoresATenantAndACluster(t *testing.T) {
	t.Parallel()
	target := localtest.StartCluster(t, local.Options{NodeCount: 1})
	replacer := strings.NewReplacer("s3://backups/chat", "file://"+t.TempDir(), "2027-01-09T14:00:00Z", "$backup_time",
		"--take-over", "--take-over --fence-running-writer")
	runProcedure(t, nil, replacer.Replace(`
tidemark put acme/1 kept && tidemark put beta/1 offboarded`+readProcedure(t, "backups.md", "Backups")[0]+`
backup_time=$(tidemark put acme/2 last --output json | jq -r .commit_timestamp)
tidemark delete-range --prefix beta/ --yes
tidemark delete-range --prefix acme/ --name mistake --yes
wait_until_restorable() {
  until (($(tidemark backup list s3://backups/chat --output json | jq -r '.periods[-1].end_timestamp') >= $1)); do
    sleep 2
    ((SECONDS < 300))
  done
}
wait_until_restorable $backup_time`+readProcedure(t, "backups.md", "Restoring a tenant")[0]+`
list_values # prints kept,last
wait_until_restorable $(tidemark put acme/3 newest --output json | jq -r .commit_timestamp)
export TIDEMARK_ENDPOINTS=`+target.GetEndpoints()[0]+readProcedure(t, "backups.md", "Restoring a cluster")[0]+`
list_values # prints kept,last,newest`))
}
