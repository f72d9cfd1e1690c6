package admin

import (
	"fmt"

	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

// listErasureWarnings names the removed nodes whose files may hold rows, which the status otherwise omits.
func listErasureWarnings(nodes []*directorypb.NodeRecord) (warnings []string) {
	for _, node := range nodes {
		if catalog.IsRemoved(node) && !node.IsErased {
			warnings = append(warnings, fmt.Sprintf(
				"node %d was removed but is not erased, which delays the erasure of purges; see 'tidemark node list'", node.Id))
		}
	}
	return warnings
}
