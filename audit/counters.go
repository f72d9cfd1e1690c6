package main

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const pageHitEvent = "scans served from a cached page"

// counterEvents names the nodes' counters that show which mechanisms a run has reached.
var counterEvents = map[string]string{
	"store_page_cache_hit_count":      pageHitEvent,
	"store_replicas_outdated_copies":  "probes that exposed an old copy with its witness",
	"coordinator_relay_count":         "calls relayed",
	"store_scrubbed_bytes":            "bytes verified in the background",
	"store_installed_snapshots":       "snapshots installed",
	"store_engine_compaction_count":   "compactions",
	"store_engine_copied_block_count": "blocks copied by compactions",
	"store_engine_reused_file_count":  "tables that overwrote an obsolete one",
}

// newCounterSampler returns a function that adds the growth of the node's counters to the events.
// It misses the growth between its last call and a crash.
func (run *auditRun) newCounterSampler(sampled *node) func() {
	var previous *pb.NodeStatus
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
		defer cancel()
		current, err := pb.NewAdminClient(sampled.connection).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
		if err != nil {
			return
		}
		if current.BootId != previous.GetBootId() {
			previous = nil
		}
		for counter, event := range counterEvents {
			run.countEvents(event, int(current.Counters[counter]-previous.GetCounters()[counter]))
		}
		previous = current
	}
}
