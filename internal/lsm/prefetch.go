package lsm

import "github.com/wilvane/tidemark/internal/prefetch"

// PrefetchTail starts to load the memory that the next Put writes. It belongs to the writer, and has no observable effect.
func (tree *Tree) PrefetchTail() {
	buffer := tree.active
	prefetch.LoadValue(&tree.indexer.watchedThrough)
	prefetch.LoadValue(buffer)
	if references := buffer.references; len(references) > 0 {
		prefetch.LoadSlice(references[len(references)-1 : min(len(references)+4, cap(references))])
		free := buffer.chunks[buffer.openChunk][buffer.openOffset:]
		prefetch.LoadSlice(free[:min(len(free), maxPrefetchBytes)])
	}
}
