// Command update rewrites the lists of bugs. It runs in the repository's root.
package main

import (
	"log"
	"os"

	"github.com/wilvane/tidemark/internal/knownbug/lists"
)

func main() {
	pages, err := lists.RenderPages(os.DirFS("."))
	if err != nil {
		log.Fatal(err)
	}
	for path, content := range pages {
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}
