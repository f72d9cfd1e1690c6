package server_test

import (
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/tuple"
)

const markup = "<img src=x onerror=alert(1)>"

// commitRetentionPurge returns the ID of a purge with the cutoff 2024-05-06 07:08:09 UTC.
func commitRetentionPurge(t *testing.T, client pb.KeyValueClient, name string, span keyspan.Span) string {
	write := &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(span)},
		Cutoff: uint64(time.Date(2024, 5, 6, 7, 8, 9, 0, time.UTC).UnixNano()), Purge: &pb.PurgeOptions{Name: name}}
	if name != "" {
		write.Purge.RunId, write.Purge.ClaimsOnly = 1, true
		writeUntilAvailable(t, client, write)
		write.Purge.ClaimsOnly, write.Purge.KeepsClaim = false, true
	}
	return writeUntilAvailable(t, client, write).PurgeId
}

// writeUntilAvailable repeats write after UNAVAILABLE, which a purge gets until the shard of a hold's split has a leader.
func writeUntilAvailable(t *testing.T, client pb.KeyValueClient, write *pb.WriteRequest) *pb.WriteResponse {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		response, err := client.Write(t.Context(), write)
		if status.Code(err) != codes.Unavailable || time.Now().After(deadline) {
			require.NoError(t, err)
			return response
		}
	}
}

func TestConsoleShowsAvailabilityAndLoad(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, t.TempDir())
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, SplitKeys: [][]byte{[]byte(markup + "split")},
		Settings: []string{"--zone=" + markup + "zone"}})
	client := pb.NewKeyValueClient(dialNode(t, cluster.Nodes[0]))
	commitRetentionPurge(t, client, markup+"name", keyspan.FromPrefix([]byte(markup+"start")))
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = client.Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("key"), Value: []byte("confidential")}}})
		}
	}()

	page.openURL(cluster.Nodes[0].GetURL())
	page.waitForText("body", `Available Every shard.*Tolerates 1 more node failure\.`, `3 of 3`, `Unavailable shards\s+0`,
		`Updated \d s ago`, `writes: [1-9][\d.]*\n`, `writes: [\d.]+ m?s`, regexp.QuoteMeta(markup+"split"),
		regexp.QuoteMeta(markup+"zone"), regexp.QuoteMeta(markup+"start"), regexp.QuoteMeta(markup+"name"))
	document := page.evaluateScript(`document.body.innerHTML`)
	require.Regexp(t, `<path class="writes" d="M\d`, document)
	require.NotRegexp(t, "<img|confidential", document)
	page.evaluateScript(`document.querySelector("#latency svg").dispatchEvent(new PointerEvent("pointermove", {clientX: 900}))`)
	page.waitForText("#latency .legend", `at \d\d:\d\d:\d\d UTC`)

	require.NoError(t, cluster.Nodes[0].SendSignal(syscall.SIGSTOP))
	page.waitForText("#health", `^No answer This node is slow`)
	require.NoError(t, cluster.Nodes[0].SendSignal(syscall.SIGCONT))
	page.waitForText("#health", `^Available Every`)

	require.NoError(t, cluster.Nodes[1].Kill())
	page.waitForText("#health.bad", `^Available Every shard.*Tolerates 0 more`)
	require.NoError(t, cluster.Nodes[2].Kill())
	text := page.waitForText("body", `Unavailable 2 of 2 shards cannot serve`, `Unavailable shards\s+2`, `no quorum: 1 of 3 voters answer`,
		`Purges cannot be listed`)
	require.NotRegexp(t, "rpc error|context deadline", text)
	require.NoError(t, cluster.Nodes[0].Kill())
	page.waitForText("#health", `^No answer This node does not answer\. Try another node's address\. The figures below are old\.$`)
}

func TestConsoleFindsPurgesAndKeepsOverdueOnesVisible(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, t.TempDir())
	node := localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{[]byte("h"), []byte("i")},
		Settings: []string{"--history=1s", "--erasure-deadline=3s"}}).Nodes[0]
	client, purges := pb.NewKeyValueClient(dialNode(t, node)), pb.NewPurgesClient(dialNode(t, node))
	heldSpan := keyspan.FromPrefix([]byte("held/"))
	require.EventuallyWithT(t, func(collect *assert.CollectT) { // UNAVAILABLE asks the caller to repeat the request.
		_, err := purges.CreateHold(t.Context(), &pb.CreateHoldRequest{Name: markup, Span: pb.NewSpan(heldSpan)})
		require.NoError(collect, err)
	}, time.Minute, 100*time.Millisecond)
	heldID := commitRetentionPurge(t, client, "retention & more", heldSpan)
	start, end := tuple.GetSpan(tuple.MustPack(12, "general"))
	tupleID := commitRetentionPurge(t, client, "two\nlines\u202e", keyspan.Span{Start: start, End: end})
	var newestID string
	for range 10 {
		newestID = commitRetentionPurge(t, client, "", keyspan.FromPrefix([]byte("other/")))
	}

	page.openURL(node.GetURL())
	require.NotContains(t, page.waitForText("#purges", newestID), heldID)
	page.waitForText("#holds", regexp.QuoteMeta(markup), `prefix "held/"`, "when released")
	_, sealError := purges.CreateSeal(t.Context(), &pb.SealRequest{Span: pb.NewSpan(keyspan.FromPrefix([]byte("<b>sealed/")))})
	require.NoError(t, sealError)
	page.waitForText("#seals:not([hidden])", `prefix "<b>sealed/"`)
	for _, query := range []string{"retention & more", heldID, "he", "held/message"} {
		require.NotContains(t, page.searchPurges(query, heldID, "2024-05-06 07:08:09 UTC"), newestID)
	}
	page.searchPurges("12", tupleID, `tuple \(12,"general"\)`, regexp.QuoteMeta(`"two\nlines\u202e"`))
	page.searchPurges("12,random", "No receipt matches")

	page.evaluateScript(`getSelection().selectAllChildren(document.querySelector("#purges td .muted"))`)
	page.waitForText("#purges", commitRetentionPurge(t, client, "", keyspan.FromPrefix([]byte("other/"))))
	require.Equal(t, newestID, page.evaluateScript(`getSelection().toString()`))

	page.setViewportWidth(390)
	require.Equal(t, "true", page.evaluateScript(`document.querySelector("#purges td.erasure").getBoundingClientRect().right <= 390`))

	page.waitForText("#overdue", heldID, "overdue: waits for .*the hold")
	_, err := purges.ReleaseHold(t.Context(), &pb.ReleaseHoldRequest{Name: markup})
	require.NoError(t, err)
	page.waitForText("#overdue[hidden]", "Overdue")
	page.searchPurges(heldID, "purged rows erased")
	waitForPage(t, node, "/console/purges?query="+heldID, http.StatusOK, `"is_late":true`)
	page.searchPurges(heldID, "purged rows erased from every disk, after the deadline")
}

func TestConsoleUnderMutualTLS(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	getOptions := func(output security.KeyPair) security.IssueOptions {
		return security.IssueOptions{Authority: security.GetAuthorityFiles(directory), Output: output, Lifetime: time.Hour}
	}
	_, err := security.CreateAuthority(getOptions(security.GetAuthorityFiles(directory)))
	require.NoError(t, err)
	_, err = security.CreateNodeCertificate(getOptions(security.GetNodeFiles(directory)), []string{"127.0.0.1"})
	require.NoError(t, err)
	for _, user := range []string{"admin", "viewer"} {
		_, err = security.CreateClientCertificate(getOptions(security.GetClientFiles(directory, user)), user)
		require.NoError(t, err)
	}
	node := localtest.StartCluster(t, local.Options{NodeCount: 1, CertsDirectory: directory}).Nodes[0]
	changeRole := func(verb string) {
		var output strings.Builder
		arguments := []string{"role", verb, "monitor", "viewer", "--certs-dir", directory, "--endpoints", node.Address}
		require.Zero(t, cli.Run(arguments, nil, &output, &output), output.String())
	}
	page := startBrowser(t, createHomeWithCertificate(t, directory, "viewer", node.GetURL()))

	page.openURL(node.GetURL())
	page.waitForText("pre", "viewer.*monitor")
	changeRole("assign")
	page.openURL(node.GetURL())
	page.waitForText("body", "1 of 1", "No purge has a receipt")
	changeRole("unassign")
	page.waitForText("#health", "lacks the role monitor")
	require.Equal(t, "403", page.evaluateScript(`fetch("console/purges?query=a").then((response) => response.status)`))
}
