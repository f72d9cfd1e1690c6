package cli

import (
	"fmt"
	"io"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const restoreNextStep = "repeat the later purges with their first --cutoff, check 'tidemark retention list', and run 'tidemark recover finish'"

// printPartialBatches lists the later batches of which a restore applies only the deletes.
func printPartialBatches(writer io.Writer, planned *pb.Restore) {
	for _, purgeID := range planned.PartialBatchIds {
		printRow(writer, "Partial batch:", purgeID+" (its deletes apply, and any puts are lost; --undo keeps the rows instead)")
	}
	if omittedCount := planned.PartialBatchCount - uint64(len(planned.PartialBatchIds)); omittedCount > 0 {
		printRow(writer, "Partial batch:", fmt.Sprintf("and %d later ones", omittedCount))
	}
}
