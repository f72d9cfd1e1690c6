// Package seal serves the calls that seal and unseal spans, and sends the purges that seal theirs. The shards enforce the seals.
package seal

import (
	"math/rand/v2"

	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/purge/requestid"
)

// Options configures a Service.
type Options struct {
	Loop        env.Loop
	Coordinator *coordinator.Coordinator
	RequestIDs  requestid.Source
	Random      *rand.Rand
}

// Service changes seals for the calls that its node receives. It belongs to the node's loop.
type Service struct{ options Options }

// NewService returns a service.
func NewService(options Options) *Service { return &Service{options: options} }
