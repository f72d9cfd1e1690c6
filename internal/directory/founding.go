package directory

import "github.com/wilvane/tidemark/internal/directory/directorypb"

type (
	// Founding is the first state of a cluster. Its GetDescriptors method gives the initial shards.
	Founding = directorypb.Founding
	// Founder is one of the nodes that create a cluster.
	Founder = directorypb.Founder
	// Seed tells a node where the directory shard is.
	Seed = directorypb.Seed
	// Registration is the identity of a node that joined an existing cluster.
	Registration = directorypb.Registration
)
