package main

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	pageHitEvent          = "scans served from a cached page"
	tableSnapshotEvent    = "snapshots sent as table files"
	followerSnapshotEvent = "snapshots sent by a follower"
	sessionReadEvent      = "session reads served by a replica"
	transferEvent         = "leadership transfers"
)

// counterEvents names the nodes' counters that show which mechanisms a run has reached.
var counterEvents = map[string]string{
	"store_page_cache_hit_count":      pageHitEvent,
	"store_replicas_outdated_copies":  "probes that exposed an old copy with its witness",
	"coordinator_relay_count":         "calls relayed",
	"store_scrubbed_bytes":            "bytes verified in the background",
	"store_installed_snapshots":       "snapshots installed",
	"store_sent_table_snapshots":      tableSnapshotEvent,
	"store_sent_delegated_snapshots":  followerSnapshotEvent,
	"store_replicas_session_reads":    sessionReadEvent,
	"store_replicas_leader_transfers": transferEvent,
	"directory_transfer_count":        "leadership transfers by the directory",
	"store_engine_compaction_count":   "compactions",
	"store_engine_copied_block_count": "blocks copied by compactions",
	"store_engine_reused_file_count":  "tables that overwrote an obsolete one",
}

// newCounterSampler returns a function that adds the growth of the node's counters to the events, and records its leaderships.
// It misses the growth between its last call and a crash.
func (run *auditRun) newCounterSampler(sampled *node) func() {
	var previous *pb.NodeStatus
	return func() {
		current, err := sampled.getStatus()
		if err != nil {
			return
		}
		run.record.addLeaderships(listLeaderships(current))
		if current.BootId != previous.GetBootId() {
			previous = nil
		}
		for counter, event := range counterEvents {
			run.countEvents(event, int(current.Counters[counter]-previous.GetCounters()[counter]))
		}
		previous = current
	}
}
