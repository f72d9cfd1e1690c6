package cli

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/tuple"
)

var erasureSettings = []string{"--history=5s", "--erasure-deadline=12s"}

// formatPosts returns a command that stores a post of each user in each channel, with the keys and values of the manual of 0.11.0.
func formatPosts(t *testing.T, tenant int, channels, users []any) string {
	var lines strings.Builder
	formatKey := func(elements ...any) string { return hex.EncodeToString(tuple.MustPack(elements...)) }
	for _, channel := range channels {
		for _, user := range users {
			const sequence = 7
			messageKey, indexKey := formatKey(tenant, channel, "message", sequence, user), formatKey(tenant, channel, "index", []byte("\xff\x02bob"), sequence, user)
			authorKey := formatKey(tenant, channel, "author", user, sequence)
			for key, value := range map[string]string{
				messageKey: "text", indexKey: "", authorKey: messageKey + " " + indexKey + " " + authorKey,
				formatKey("author", tenant, user, channel): fmt.Sprintf("%d,%v,author,%v", tenant, channel, user),
			} {
				fmt.Fprintf(&lines, `{"op": "put", "key_hex": "%s", "value_hex": "%x"}`+"\n", key, value)
			}
		}
	}
	path := filepath.Join(t.TempDir(), "posts.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(lines.String()), 0o600))
	return "\ntidemark batch " + path + "\n"
}

// The other users' encodings end with the erased user's, or are equal to it as a float64, or their sequence is its ID.
func TestProcedureErasesAPersonFromChannelsOfAnyName(t *testing.T) {
	t.Parallel()
	channels := []any{"general", "공지", "일반", "lab-🧪", "lab-🧵", "\u00e9", "e\u0301", "a,b", `"a"`, "it's", " a", "a\nb", "a\x00b", "", "12", 12, "bob", "author"}
	for name, test := range map[string]struct {
		user       any
		otherUsers []any
	}{
		"string":        {"bob", []any{"alice", "bobby", "jimbob", "x\x02bob", "bob\x00", []byte("bob")}},
		"integer":       {7, []any{8, 0x1507, "7"}},
		"large integer": {1<<60 + 1, []any{1 << 60, 1<<60 + 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			procedure := strings.NewReplacer(`"bob"`, fmt.Sprintf("%#v", test.user), ",bob", fmt.Sprint(",", test.user)).Replace(readErasureProcedure(t))
			// Where glibc has the source of en_US, it collates the Korean names as equal, and the emoji too.
			runProcedure(t, erasureSettings, listKeys+`
if localedef -i en_US -f UTF-8 "$PWD/en_US.UTF-8"; then export LOCPATH=$PWD LC_ALL=en_US.UTF-8; fi`+
				formatPosts(t, 12, channels, test.otherUsers)+formatPosts(t, 13, channels, []any{test.user})+
				"list_keys >expected"+formatPosts(t, 12, channels, []any{test.user})+procedure+`
list_keys | diff expected -
wc -l <expected # prints `+fmt.Sprint(4*len(channels)*(len(test.otherUsers)+1)))
		})
	}
}

// A policy that purges one shard first, or the first part of a divided batch, removes some of a post's rows.
func TestProcedureErasesAPersonWhoseEntriesAreGone(t *testing.T) {
	t.Parallel()
	channels := []any{"general", "random", "support"}
	runProcedure(t, erasureSettings, listKeys+formatPosts(t, 12, channels, []any{"alice"})+formatPosts(t, 13, channels, []any{"bob"})+
		"list_keys >expected"+formatPosts(t, 12, channels, []any{"bob"})+`
tidemark delete-range --tuple 12,general,author,bob --tuple author,12,bob,random --name entries --yes
tidemark purge wait entries`+readErasureProcedure(t)+`
list_keys | diff expected -
wc -l <expected # prints 24`)
}

// Only the author entry has the key of the deleted message, which an export still contains.
func TestProcedureErasesAPersonsDeletedKeys(t *testing.T) {
	t.Parallel()
	channels := []any{"general", "random"}
	runProcedure(t, erasureSettings, listKeys+formatPosts(t, 12, channels, []any{"alice"})+"list_keys >expected"+formatPosts(t, 12, channels, []any{"bob"})+`
tidemark export --tuple 12 backup.jsonl
tidemark delete-range --tuple 12,general,message,7,bob --name mistake --yes
tidemark purge wait mistake`+readErasureProcedure(t)+`
tidemark import backup.jsonl --undo mistake --allow-lost-deletes
list_keys | diff expected -
wc -l <expected # prints 8
tail -n 3 bob.jsonl | grep -c `+hex.EncodeToString(tuple.MustPack("author", "bob"))+` # prints 2`)
}

// The hold keeps a purge reversible after it has left the history of the tenant's other shards.
func TestProcedureErasesAPersonFromAHeldChannel(t *testing.T) {
	t.Parallel()
	channels := []any{"general", "random"}
	procedure, _, _ := strings.Cut(readErasureProcedure(t), "tidemark purge wait")
	runProcedure(t, erasureSettings, listKeys+formatPosts(t, 12, channels, []any{"alice"})+formatPosts(t, 13, channels, []any{"bob"})+
		"list_keys >expected"+formatPosts(t, 12, channels, []any{"bob"})+`
tidemark hold create --tuple 12,general --name case
tidemark hold create --tuple 13,general --name other-tenant
tidemark delete-range --tuple 12,general --name mistake --yes
tidemark delete-range --tuple 12,unheld --name later --yes
tidemark purge wait later`+procedure+`
tidemark purge undo mistake --yes
list_keys | diff expected -
wc -l <expected # prints 16`)
}

// Another tenant's export keeps the GC threshold of one of the tenant's shards below that of the other.
func TestProcedureErasesAPersonFromAShardWithOlderHistory(t *testing.T) {
	t.Parallel()
	channels := []any{"general", "random"}
	procedure, _, _ := strings.Cut(readErasureProcedure(t), "tidemark purge wait")
	runProcedure(t, []string{"--history=5s", "--erasure-deadline=1h"}, listKeys+formatPosts(t, 12, channels, []any{"alice"})+`
tidemark shard split --tuple 12,m
printf '{"op": "put", "tuple": [13, "large"], "value": "%01000000d"}\n' 0 | tidemark batch -
list_keys >expected`+formatPosts(t, 12, channels, []any{"bob"})+`
mkfifo exported
tidemark export --tuple 13 - >exported &
exporter=$!
exec 3<exported
read -r header <&3
tidemark delete-range --tuple 12,random --name mistake --yes
later=$(tidemark delete-range --tuple 12,a --yes --output json | jq -r .commit_timestamp)
while tidemark count --tuple 12,general --at "$later" >/dev/null; do sleep 0.5; done`+procedure+`
tidemark purge undo mistake --yes
cat <&3 >/dev/null
wait $exporter
list_keys | diff expected -
wc -l <expected # prints 9`)
}
