package lsm

import "github.com/wilvane/tidemark/internal/prefetch"

// PrefetchTail starts to load the memory that the next Put uses, in the levels 0 to 2. Each reads only the tree and
// what the previous ones have loaded. It belongs to the writer, and has no observable effect.
func (tree *Tree) PrefetchTail(level int) {
	switch buffer := tree.active; {
	case level == 0:
		prefetch.LoadValue(buffer)
	case len(buffer.references) == 0:
	case level == 1:
		references := buffer.references
		prefetch.LoadSlice(references[len(references)-1 : min(len(references)+4, cap(references))])
		prefetch.LoadValue(&buffer.chunks[buffer.openChunk])
	default:
		free := buffer.chunks[buffer.openChunk][buffer.openOffset:]
		prefetch.LoadSlice(free[:min(len(free), maxPrefetchBytes)])
	}
}
