package server

import "github.com/wilvane/tidemark/internal/env/osenv"

// maxUsableCoreCount bounds a node's capacity, because it has one event loop.
const maxUsableCoreCount = 8

// getCapacity is constant for a process, so that no slowness moves a replica.
func getCapacity() float64 { return float64(min(osenv.GetCoreCount(), maxUsableCoreCount)) }
