package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Earlier releases have stored such names.
func TestPolicyIDNamesNoPurgeWithThatName(t *testing.T) {
	policyID := pb.MakePolicyID(keyspan.Span{}, 1)
	selected := &source{Ledger: &repository.Ledger{State: &backuppb.Checkpoint{Receipts: []*backuppb.LedgerReceipt{
		{Receipt: &shardpb.Receipt{CommitTimestamp: 2, PolicyId: policyID}},
		{Receipt: &shardpb.Receipt{CommitTimestamp: 3, Name: policyID}},
		{Receipt: &shardpb.Receipt{CommitTimestamp: 4, Name: "mistake"}},
	}}}}
	var matches [][]string
	require.NoError(t, selected.visitReferences([]string{policyID, "mistake"}, 0, func(_ *shardpb.Receipt, references []string) {
		matches = append(matches, references)
	}))
	require.Equal(t, [][]string{{policyID}, {}, {"mistake"}}, matches)
}
