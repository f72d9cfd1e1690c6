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

// chatPage has the procedures of chat.py that the manual links to. It is relative to docs.
const chatPage = "../examples/chat/README.md"

// message has the values of the variables in the tuples of data-modelling.md.
type message struct{ tenant, channel, user, sequence, hash string }

// readTuples returns the tuples in the table row of data-modelling.md that starts with title, as arguments of --tuple.
func (message message) readTuples(t *testing.T, title string) (tuples []string) {
	content, err := os.ReadFile("../../docs/data-modelling.md")
	require.NoError(t, err)
	row := regexp.MustCompile(`(?m)^\| ` + title + ` \|.*$`).FindString(string(content))
	variables := strings.NewReplacer("tenant", message.tenant, "channel", message.channel, "user", message.user, "sequence", message.sequence,
		"hash", message.hash, `"nonce"`, "nonce", "nonce", "n"+message.sequence, " ", "", `"`, "")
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
	return fmt.Sprintf("\ntidemark put --tuple %s text\ntidemark put --tuple %s ''\ntidemark put --tuple %s %s\ntidemark put --tuple %s 0\n",
		key, index, author, message.hash, message.readTuples(t, "Channel entry")[0])
}

// formatOperation returns the command that purges the spans in a row of the table of operations.
func (message message) formatOperation(t *testing.T, title string) string {
	return "\ntidemark delete-range --yes --tuple " + strings.Join(message.readTuples(t, title), " --tuple ") + "\n"
}

// formatPythonPath returns a command that provides chat.py and the client's module tuples, which needs no gRPC.
func formatPythonPath(t *testing.T) string {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("the procedure needs python3")
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../../examples/chat")))
	require.NoError(t, os.CopyFS(filepath.Join(directory, "tidemark"), os.DirFS("../../clients/python/src/tidemark")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "tidemark", "__init__.py"), nil, 0o600))
	return "\nexport PYTHONPATH=" + directory
}

// readErasureProcedure returns the script that erases a person.
func readErasureProcedure(t *testing.T) string {
	return formatPythonPath(t) + readProcedure(t, "data-modelling.md", "Erasing one person")[0]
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
		"tidemark put --tuple "+purged.readTuples(t, "Member")[0]+" ''\ntidemark put --tuple "+purged.readTuples(t, "Nonce")[0]+" ''"+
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
printf '#!/bin/sh\ncase $1$2 in export--versions) %s "$@" | head -n 3; exit 3; esac\nexec %s "$@"\n' "$PWD/tidemark" "$PWD/tidemark" >failing/tidemark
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
		message{"123", "general", "bob", "1", "h1"}.formatPost(t)+"tidemark put --tuple 123,general,state,archived ''\nlist_keys >expected"+
		offboarded.formatPost(t)+message{"12", "random", "alice", "1", "h2"}.formatPost(t)+"tidemark put --tuple 12,general,state,archived ''"+
		offboarded.formatOperation(t, "Offboard a tenant")+`
list_keys | diff expected -
wc -l <expected # prints 5`)
}

// Bob's first message was edited before the case, and Alice is erased while it is open.
func TestProcedureHoldsOnePersonWhileAnotherIsErased(t *testing.T) {
	t.Parallel()
	held, blocks := message{"12", "general", "bob", "1", "h1"}, readProcedure(t, chatPage, "Holding one person")
	member, key := held.readTuples(t, "Member")[0], held.readTuples(t, "Message")[0]
	runProcedure(t, []string{"--history=20s", "--erasure-deadline=30s"}, formatPythonPath(t)+`
list_copies() { tidemark scan --tuple held --output json | jq -r '[.rows[]?.value] | join(",")'; }
require_member() { echo '{"op": "require", "tuple": [12, "general", "state", "member", "bob"], "if_timestamp": "'$1'"}'; }
joined=$(tidemark put --tuple `+member+` '' --output json | jq -r .commit_timestamp)
tidemark put --tuple author,12,bob,left 0
tidemark hold create --tuple 12 --name case-17 # The procedure repeats this, which keeps the edit on a slow machine.`+
		message{"12", "general", "alice", "2", "h1"}.formatPost(t)+held.formatPost(t)+"tidemark put --tuple "+key+" edited"+blocks[0]+`
list_copies # prints text,edited
python3 -m chat mark-person 12,bob case-18 || echo refused # prints refused
tidemark get --tuple `+member+` --output json | jq -r '.rows[0].value' # prints case-17
tidemark get --tuple author,12,bob --output json | jq -r '.rows[0].value' # prints case-17
tidemark scan --tuple 12,left --output json | jq '.rows | length' # prints 0
put='{"op": "put", "tuple": ["held", 12, "case-17", "bob", "general"], "append_timestamp": true, "value": "later"}'
(require_member $joined; echo "$put") | tidemark batch - >/dev/null || echo $? >exit-code
cat exit-code # prints `+strconv.Itoa(exitPreconditionFailed)+`
(require_member $(tidemark get --tuple `+member+` --output json | jq -r '.rows[0].timestamp'); echo "$put") | tidemark batch -`+
		held.formatOperation(t, "Purge a channel")+strings.ReplaceAll(readErasureProcedure(t), "bob", "alice")+`
tidemark purge status erase-alice --output json | jq -r .state # prints erased
list_copies # prints text,edited,later`+blocks[1]+`
tidemark get --tuple `+member+` --output json | jq '.rows[0].value | length' # prints 0
list_copies | wc -c # prints 1`)
}

func TestProcedureMigratesATenantsState(t *testing.T) {
	t.Parallel()
	migration := formatPythonPath(t) + readProcedure(t, chatPage, "Migrating from a policy per tenant")[0]
	runProcedure(t, nil, listKeys+`
tidemark retention set --tuple 12 --keep 30d --yes
tidemark put --tuple settings,12,general,member,bob ''
tidemark put --tuple 'settings,12,"7",archived' yes
tidemark put --tuple settings,13,general,archived other
tidemark add --tuple settings,12,general,total 41
tidemark put --tuple 12,general,message,1,bob expired`+migration+`
tidemark add --tuple 12,general,state,total 1`+migration+`
tidemark retention set --tuple 12 --keep 1s --yes
while [[ $(list_values) == *expired* ]]; do sleep 1; ((SECONDS < 300)); done
tidemark get-counter --tuple 12,general,state,total --output json | jq -r .total # prints 42
tidemark get --tuple '12,"7",state,archived' --output json | jq -r '.rows[0].value' # prints yes
list_keys | xargs # prints `+strings.Join([]string{
		packHex("author,12,bob,general"), packHex("settings,13,general,archived"),
		hex.EncodeToString(tuple.MustPack(12, "7", "state", "archived")), hex.EncodeToString(tuple.MustPack(12, "7", "state", "created")),
		packHex("12,general,state,created"), packHex("12,general,state,member,bob"), packHex("12,general,state,total"),
	}, " "))
}

// The author entry names an index entry that only an export still has.
func TestProcedureListsTheKeysOfEitherLayout(t *testing.T) {
	t.Parallel()
	runProcedure(t, nil, formatPythonPath(t)+`
tidemark put --tuple 12,new,data,author,bob,1 h1
tidemark put --tuple 12,old,author,bob,1 `+packHex("12,old,index,h2,1,bob")+`
tidemark put --tuple 12,old,message,2,bob text
tidemark put --tuple 12,old,message,bob,alice text
python3 -m chat list-deletes 12,bob | jq -r '.key_hex // empty' | xargs # prints `+strings.Join([]string{
		packHex("12,new,data,index,h1,1,bob"), packHex("12,new,data,message,1,bob"), packHex("12,old,index,h2,1,bob"), packHex("12,old,message,2,bob"),
		packHex("12,new,data,author,bob,1"), packHex("12,old,author,bob,1"),
	}, " "))
}

func TestProcedureErasesThePostsOfTheTutorial(t *testing.T) {
	t.Parallel()
	posts := strings.Join(readProcedure(t, "tutorial.md", "Tutorial: a chat channel")[:3], "")
	runProcedure(t, []string{"--history=5s", "--erasure-deadline=12s"}, posts+strings.ReplaceAll(readErasureProcedure(t), "bob", "alice")+`
tidemark scan --tuple 12,general,data --output json | jq '.rows | length' # prints 0`)
}

// A post or join after the listing would outlast the erasure.
func TestProcedureStopsAPersonsWritesBeforeListingTheirKeys(t *testing.T) {
	t.Parallel()
	erased := message{"12", "general", "bob", "1", "h1"}
	preparation, _, isFound := strings.Cut(readErasureProcedure(t), "python3 -m chat list-deletes")
	require.True(t, isFound)
	runProcedure(t, nil, erased.formatPost(t)+"tidemark put --tuple "+erased.readTuples(t, "Member")[0]+" ''"+preparation+`
tidemark count --tuple `+erased.readTuples(t, "Member")[0]+` --output json | jq -r .row_count # prints 0
tidemark put --tuple author,12,bob,random 0 || echo refused # prints refused`)
}
