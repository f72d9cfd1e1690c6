package server

import (
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/security"
)

// methodGuard is what guardedRegistrar enforces for one gRPC method.
type methodGuard struct {
	// level is checked before the request is received. The handler checks the permissions on spans.
	level security.Level
	// maxRequestBytes limits each encoded message.
	maxRequestBytes int
	// maxUserCallCount is the number of one user's calls with one permitScope that run at once on a node, or admittedPerRequest.
	maxUserCallCount int
	// isRead is set if the method changes nothing, so that a node may refuse to queue its response.
	isRead bool
}

const (
	smallRequest, largeRequest = streamWindowBytes, pb.MaxMessageBytes

	// admittedPerRequest marks the data methods, whose requests admitRequest charges instead.
	admittedPerRequest = 0
	// pageCallCount is for calls that build megabytes. directoryCallCount is for those that mostly wait for the directory.
	pageCallCount, directoryCallCount, cheapCallCount = 4, 16, 64
	// chunkCallCount keeps a shard busy with the chunks of one import.
	chunkCallCount = 8

	isRead, isChange = true, false
)

// methodGuards has every gRPC method.
var methodGuards = map[string]methodGuard{
	grpc_health_v1.Health_Check_FullMethodName:                                   {security.LevelAuthenticated, smallRequest, cheapCallCount, isRead},
	grpc_health_v1.Health_List_FullMethodName:                                    {security.LevelAuthenticated, smallRequest, cheapCallCount, isRead},
	grpc_health_v1.Health_Watch_FullMethodName:                                   {security.LevelAuthenticated, smallRequest, cheapCallCount, isRead},
	grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName:      {security.LevelAuthenticated, smallRequest, directoryCallCount, isRead},
	grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: {security.LevelAuthenticated, smallRequest, directoryCallCount, isRead},

	pb.KeyValue_Write_FullMethodName:        {security.LevelUser, largeRequest, admittedPerRequest, isChange},
	pb.KeyValue_Stream_FullMethodName:       {security.LevelUser, largeRequest, admittedPerRequest, isChange},
	pb.KeyValue_Get_FullMethodName:          {security.LevelUser, largeRequest, admittedPerRequest, isRead},
	pb.KeyValue_MultiGet_FullMethodName:     {security.LevelUser, largeRequest, admittedPerRequest, isRead},
	pb.KeyValue_Scan_FullMethodName:         {security.LevelUser, largeRequest, admittedPerRequest, isRead},
	pb.KeyValue_GetUsage_FullMethodName:     {security.LevelUser, largeRequest, admittedPerRequest, isRead},
	pb.KeyValue_GetTimestamp_FullMethodName: {security.LevelUser, largeRequest, admittedPerRequest, isRead},
	pb.KeyValue_GetRoutes_FullMethodName:    {security.LevelUser, smallRequest, directoryCallCount, isRead},

	pb.Purges_GetPurge_FullMethodName:       {security.LevelUser, smallRequest, directoryCallCount, isRead},
	pb.Purges_ListPurges_FullMethodName:     {security.LevelUser, smallRequest, pageCallCount, isRead},
	pb.Purges_CheckPurge_FullMethodName:     {security.LevelUser, largeRequest, pageCallCount, isRead},
	pb.Purges_ScanVersions_FullMethodName:   {security.LevelUser, smallRequest, pageCallCount, isRead},
	pb.Purges_GetFence_FullMethodName:       {security.LevelUser, largeRequest, cheapCallCount, isRead},
	pb.Purges_ListHolds_FullMethodName:      {security.LevelUser, smallRequest, directoryCallCount, isRead},
	pb.Purges_CreateHold_FullMethodName:     {security.LevelUser, smallRequest, directoryCallCount, isChange},
	pb.Purges_ReleaseHold_FullMethodName:    {security.LevelUser, smallRequest, directoryCallCount, isChange},
	pb.Purges_ListSeals_FullMethodName:      {security.LevelUser, smallRequest, pageCallCount, isRead},
	pb.Purges_CreateSeal_FullMethodName:     {security.LevelUser, largeRequest, cheapCallCount, isChange},
	pb.Purges_RemoveSeal_FullMethodName:     {security.LevelUser, largeRequest, cheapCallCount, isChange},
	pb.Purges_GetSettings_FullMethodName:    {security.LevelMonitor, smallRequest, cheapCallCount, isRead},
	pb.Purges_ChangeSettings_FullMethodName: {security.LevelAdmin, smallRequest, directoryCallCount, isChange},

	pb.Loads_LoadRows_FullMethodName:        {security.LevelUser, largeRequest, chunkCallCount, isChange},
	pb.Loads_MarkPurgeUndone_FullMethodName: {security.LevelUser, smallRequest, directoryCallCount, isChange},
	pb.Loads_CreateLoadJob_FullMethodName:   {security.LevelUser, smallRequest, directoryCallCount, isChange},
	pb.Loads_ListLoadJobs_FullMethodName:    {security.LevelUser, smallRequest, directoryCallCount, isRead},
	pb.Loads_EndLoadJob_FullMethodName:      {security.LevelUser, smallRequest, directoryCallCount, isChange},

	pb.Admin_GetNodeStatus_FullMethodName:    {security.LevelMonitor, smallRequest, directoryCallCount, isRead},
	pb.Admin_GetClusterStatus_FullMethodName: {security.LevelMonitor, smallRequest, directoryCallCount, isRead},
	pb.Admin_Verify_FullMethodName:           {security.LevelAdmin, smallRequest, directoryCallCount, isRead},
	pb.Admin_FinishRecovery_FullMethodName:   {security.LevelAdmin, smallRequest, directoryCallCount, isChange},
	pb.Admin_FinalizeVersion_FullMethodName:  {security.LevelAdmin, smallRequest, directoryCallCount, isChange},

	pb.Fleet_ListNodes_FullMethodName:      {security.LevelAdmin, smallRequest, cheapCallCount, isRead},
	pb.Fleet_ListShards_FullMethodName:     {security.LevelAdmin, smallRequest, directoryCallCount, isRead},
	pb.Fleet_DrainNode_FullMethodName:      {security.LevelAdmin, smallRequest, cheapCallCount, isChange},
	pb.Fleet_SetNodeState_FullMethodName:   {security.LevelAdmin, smallRequest, cheapCallCount, isChange},
	pb.Fleet_SplitShard_FullMethodName:     {security.LevelAdmin, smallRequest, cheapCallCount, isChange},
	pb.Fleet_PreSplit_FullMethodName:       {security.LevelAdmin, largeRequest, cheapCallCount, isChange},
	pb.Fleet_MoveReplica_FullMethodName:    {security.LevelAdmin, smallRequest, cheapCallCount, isChange},
	pb.Fleet_TransferLeader_FullMethodName: {security.LevelAdmin, smallRequest, cheapCallCount, isChange},

	pb.Roles_ListRoles_FullMethodName:    {security.LevelAdmin, smallRequest, directoryCallCount, isRead},
	pb.Roles_WaitForRoles_FullMethodName: {security.LevelAdmin, smallRequest, directoryCallCount, isRead},
	pb.Roles_ChangeRole_FullMethodName:   {security.LevelAdmin, smallRequest, directoryCallCount, isChange},

	recoverypb.Recovery_Step_FullMethodName: {security.LevelAdmin, largeRequest, directoryCallCount, isChange},

	pb.Formation_GetFounders_FullMethodName:   {security.LevelAdmin, smallRequest, cheapCallCount, isRead},
	pb.Formation_CreateCluster_FullMethodName: {security.LevelAdmin, smallRequest, cheapCallCount, isChange},
	pb.Formation_Probe_FullMethodName:         {security.LevelNode, smallRequest, cheapCallCount, isChange},
	pb.Formation_Join_FullMethodName:          {security.LevelNode, smallRequest, cheapCallCount, isChange},
}

// pageLevels maps the pattern of an HTTP handler to its level. The pattern "/" serves the console's files.
var pageLevels = map[string]security.Level{
	"/":                   security.LevelMonitor,
	"GET /metrics":        security.LevelMonitor,
	"GET /console/state":  security.LevelMonitor,
	"GET /console/purges": security.LevelMonitor,
}

// getRequiredLevel returns the level of a gRPC method or HTTP pattern. Any that is not listed needs security.LevelAdmin.
func getRequiredLevel(method string) security.Level {
	if guard, isListed := methodGuards[method]; isListed {
		return guard.level
	}
	if level, isListed := pageLevels[method]; isListed {
		return level
	}
	return security.LevelAdmin
}
