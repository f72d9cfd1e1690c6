package cli

import (
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/tuple"
)

// message has the values of the variables in the tuples of data-modelling.md.
type message struct{ tenant, channel, user, sequence, hash string }

// readTuples returns the tuples in the table row of data-modelling.md that starts with title, as arguments of --tuple.
func (message message) readTuples(t *testing.T, title string) (tuples []string) {
	content, err := os.ReadFile("../../docs/data-modelling.md")
	require.NoError(t, err)
	row := regexp.MustCompile(`(?m)^\| ` + title + ` \|.*$`).FindString(string(content))
	variables := strings.NewReplacer("tenant", message.tenant, "channel", message.channel, "user", message.user, "sequence", message.sequence,
		"hash", message.hash, " ", "", `"`, "")
	for _, match := range regexp.MustCompile("`\\((.*?)\\)`").FindAllStringSubmatch(row, -1) {
		tuples = append(tuples, variables.Replace(match[1]))
	}
	require.NotEmpty(t, tuples, title)
	return tuples
}

func packHex(text string) string {
	var elements []any
	for element := range strings.SplitSeq(text, ",") {
		if number, err := strconv.Atoi(element); err == nil {
			elements = append(elements, number)
		} else {
			elements = append(elements, element)
		}
	}
	return hex.EncodeToString(tuple.MustPack(elements...))
}

// formatPost returns the commands that store the message's rows.
func (message message) formatPost(t *testing.T) string {
	key, index, author := message.readTuples(t, "Message")[0], message.readTuples(t, "Index entry")[0], message.readTuples(t, "Author entry")[0]
	// The channel entry has the value that the manual of 0.11.0 prescribed.
	return fmt.Sprintf("\ntidemark put --tuple %s text\ntidemark put --tuple %s ''\ntidemark put --tuple %s '%s %s %s'\ntidemark put --tuple %s %s\n",
		key, index, author, packHex(key), packHex(index), packHex(author),
		message.readTuples(t, "Channel entry")[0], strings.TrimSuffix(author, ","+message.sequence))
}

// formatOperation returns the command that purges the spans in a row of the table of operations.
func (message message) formatOperation(t *testing.T, title string) string {
	return "\ntidemark delete-range --yes --tuple " + strings.Join(message.readTuples(t, title), " --tuple ") + "\n"
}

// readErasureProcedure returns the script that erases a person. PYTHONPATH has only the client's module tuples, which needs no gRPC.
func readErasureProcedure(t *testing.T) string {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("the procedure needs python3")
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(directory, "tidemark"), os.DirFS("../../clients/python/src/tidemark")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "tidemark", "__init__.py"), nil, 0o600))
	return "\nexport PYTHONPATH=" + directory + readProcedure(t, "data-modelling.md", "Erasing one person")[0]
}

const listKeys = `
list_keys() { tidemark scan --all --hex --output json | jq -r '.rows[]?.key'; }
`

// The channel "general" is purged after Bob's post, and Alice's post then has the same sequence and term.
func TestProcedureErasesOnePerson(t *testing.T) {
	t.Parallel()
	purged := message{"12", "general", "bob", "1", "h1"}
	runProcedure(t, []string{"--history=5s", "--erasure-deadline=12s"}, listKeys+
		purged.formatPost(t)+purged.formatOperation(t, "Purge a channel")+
		"list_keys | wc -l # prints 1"+
		message{"12", "general", "alice", "1", "h1"}.formatPost(t)+message{"13", "general", "bob", "1", "h1"}.formatPost(t)+
		"list_keys | grep -v "+packHex(purged.readTuples(t, "Channel entry")[0])+" >expected"+
		message{"12", "general", "bob", "2", "h1"}.formatPost(t)+message{"12", "random", "bob", "1", "h2"}.formatPost(t)+
		readErasureProcedure(t)+`
list_keys | diff expected -
wc -l <expected # prints 8
tidemark purge status erase-bob --output json | jq -r .state # prints erased`)
}

func TestProcedureErasesAPersonFromAPurgeThatIsUndone(t *testing.T) {
	t.Parallel()
	erased := message{"12", "general", "bob", "1", "h1"}
	script := func(beforeErasure, undo string) string {
		procedure, _, _ := strings.Cut(readErasureProcedure(t), "tidemark purge wait")
		return listKeys + message{"12", "general", "alice", "2", "h1"}.formatPost(t) + "list_keys >expected" + erased.formatPost(t) + `
tidemark export --tuple 12,general backup.jsonl
tidemark delete-range --tuple 12,general --name mistake --yes
` + beforeErasure + "\n" + procedure + undo + "\nwc -l <expected # prints 4\n"
	}
	runProcedure(t, nil, script("", "tidemark purge undo mistake --yes")+"list_keys | diff expected -")

	keysPath := filepath.Join(t.TempDir(), "keys")
	runProcedure(t, []string{"--history=5s", "--erasure-deadline=12s"},
		script("tidemark purge wait mistake", "tidemark import backup.jsonl --undo mistake --allow-lost-deletes")+"list_keys >"+keysPath+
			strings.ReplaceAll(readErasureProcedure(t), "erase-bob", "erase-bob-again")+"list_keys | diff expected -")
	keys, err := os.ReadFile(keysPath)
	require.NoError(t, err)
	assert.Len(knownbug.ExpectFailure(t, "erased-person-returns-with-undo"), strings.Fields(string(keys)), 4)
}

// The export fails after its first rows, in a shell with its default options.
func TestProcedureErasesNoPersonPartly(t *testing.T) {
	t.Parallel()
	runProcedure(t, []string{"--history=5s", "--erasure-deadline=12s"}, listKeys+
		message{"12", "general", "bob", "1", "h1"}.formatPost(t)+message{"12", "random", "bob", "1", "h2"}.formatPost(t)+`
list_keys >expected
mkdir failing
printf '#!/bin/sh\ncase $1 in export) %s "$@" | head -n 3; exit 3; esac\nexec %s "$@"\n' "$PWD/tidemark" "$PWD/tidemark" >failing/tidemark
chmod +x failing/tidemark
cat >procedure <<'END'`+readErasureProcedure(t)+`END
PATH=$PWD/failing:$PATH bash procedure || echo $? >exit-code
cat exit-code # prints 3
list_keys | diff expected -
wc -l <expected # prints 8`)
}

func TestProcedureOffboardsOneTenant(t *testing.T) {
	t.Parallel()
	offboarded := message{"12", "general", "bob", "1", "h1"}
	runProcedure(t, nil, listKeys+
		message{"123", "general", "bob", "1", "h1"}.formatPost(t)+"tidemark put --tuple settings,123,general,archived ''\nlist_keys >expected"+
		offboarded.formatPost(t)+message{"12", "random", "alice", "1", "h2"}.formatPost(t)+"tidemark put --tuple settings,12,general,archived ''"+
		offboarded.formatOperation(t, "Offboard a tenant")+`
list_keys | diff expected -
wc -l <expected # prints 5`)
}
