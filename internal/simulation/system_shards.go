package simulation

import (
	"cmp"
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// systemSplitKeys separate the kinds of the rows of receipts, and divide the three that grow.
var systemSplitKeys = []string{
	identity.DirectoryEndKey, "purge/by-id/8", "purge/by-name/", "purge/by-name/8", "purge/e", "purge/span/",
	fmt.Sprintf("purge/span/%x", makeKey(3)),
}

// splitSystemShards splits at count random keys of systemSplitKeys, one after another, until the faults end.
func (cluster *cluster) splitSystemShards(count int) {
	if count == 0 || !cluster.isFaultPhase() {
		return
	}
	key := drawElement(cluster.random, systemSplitKeys...)
	cluster.runOnAnyNode(func(gateway *node.Node) {
		cluster.printEvent("ACTION split the system shard at %s", key)
		gateway.Directory.SplitSystemShard([]byte(key), func(failure *pb.Error) {
			if failure == nil {
				cluster.counts["splits of system shards"]++
			}
			cluster.splitSystemShards(count - 1)
		})
	})
}

// checkReceiptIndexes requires that the lookups by span and by name find every receipt that a recovery has kept.
func (cluster *cluster) checkReceiptIndexes() {
	var parts []*shardpb.Receipt
	remaining := pb.NewSpan(keyspan.FromPrefix([]byte("purge/by-id/")))
	for remaining != nil && cluster.failure == nil {
		cluster.requireNodeCall("a scan of the receipts", func(gateway *node.Node, done func(*pb.Error)) {
			gateway.Purges.Receipts.ServeSystem(&pb.Request{Scan: &pb.ScanRequest{Span: remaining}}, func(response *pb.Response) {
				if response.Error == nil {
					parts, remaining = append(parts, cluster.decodeReceipts(response.Scan)...), response.Scan.RemainingSpan
				}
				done(response.Error)
			})
		})
	}
	for _, part := range parts {
		cluster.requireNodeCall("a lookup of a receipt", func(gateway *node.Node, done func(*pb.Error)) {
			cluster.checkLookups(gateway, part, done)
		})
	}
}

func (cluster *cluster) requireNodeCall(description string, call func(gateway *node.Node, done func(*pb.Error))) {
	cluster.requireSuccess(description, func(done func(*pb.Error)) {
		isDone := false
		finish := func(failure *pb.Error) {
			if !isDone {
				isDone = true
				done(failure)
			}
		}
		cluster.callAnyNode(func(gateway *node.Node) { call(gateway, finish) }, finish)
	})
}

func (cluster *cluster) decodeReceipts(page *pb.ScanPage) (parts []*shardpb.Receipt) {
	var decoded pb.ScanResponse
	err := decoded.UnmarshalVT(page.EncodedRows)
	for _, row := range decoded.Rows {
		part := new(shardpb.Receipt)
		parts, err = append(parts, part), cmp.Or(err, part.UnmarshalVT(row.Value))
	}
	if err != nil {
		cluster.reportFailure("decode the receipts: %w", err)
	}
	return parts
}

// checkLookups requires that a load finds the cutoff of part, a stored receipt, and that its name has it or a later one.
func (cluster *cluster) checkLookups(gateway *node.Node, part *shardpb.Receipt, done func(*pb.Error)) {
	receipts, commit := gateway.Purges.Receipts, hlc.Timestamp(part.CommitTimestamp)
	key := part.ToPurge().ListCoveredSpans()[0].Start
	query := receipt.CutoffQuery{Keys: [][]byte{key}, CommittedAfter: commit - 1, CommittedThrough: commit}
	receipts.FindCutoffs(query, func(cutoffs receipt.Cutoffs, failure *pb.Error) {
		if failure == nil {
			cluster.counts["checked: lookups of receipts"]++
			if uint64(cutoffs.ByKey[0]) < part.Cutoff {
				cluster.reportFailure("a load of %q finds the cutoff %d, and misses the receipt %v", key, cutoffs.ByKey[0], part)
			}
		}
		if failure != nil || part.Name == "" {
			done(failure)
			return
		}
		receipts.FindNamedReceipt(part.Name, func(named *shardpb.Receipt, failure *pb.Error) {
			if failure == nil && named.GetCommitTimestamp() < part.CommitTimestamp {
				cluster.reportFailure("the name of the receipt %v has the receipt %v", part, named)
			}
			done(failure)
		})
	})
}
