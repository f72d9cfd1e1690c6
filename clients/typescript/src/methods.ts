// The gRPC methods that the client calls.
import { checkSize } from "./arguments";
import * as feed from "./generated/api/tidemarkpb/feed";
import * as kv from "./generated/api/tidemarkpb/kv";
import * as purges from "./generated/api/tidemarkpb/purges";
import * as retention from "./generated/api/tidemarkpb/retention";

export interface Method<Request, Response> {
  path: string;
  requestType: kv.MessageFns<Request>;
  responseType: kv.MessageFns<Response>;
}

function defineMethod<Request, Response>(
  name: string,
  requestType: kv.MessageFns<Request>,
  responseType: kv.MessageFns<Response>,
): Method<Request, Response> {
  return { path: `/tidemark.v1.${name}`, requestType, responseType };
}

export const methods = {
  write: defineMethod("KeyValue/Write", kv.WriteRequest, kv.WriteResponse),
  get: defineMethod("KeyValue/Get", kv.GetRequest, kv.GetResponse),
  multiGet: defineMethod("KeyValue/MultiGet", kv.MultiGetRequest, kv.MultiGetResponse),
  multiScan: defineMethod("KeyValue/MultiScan", kv.MultiScanRequest, kv.MultiScanResponse),
  scan: defineMethod("KeyValue/Scan", kv.ScanRequest, kv.ScanResponse),
  getUsage: defineMethod("KeyValue/GetUsage", kv.GetUsageRequest, kv.GetUsageResponse),
  getTimestamp: defineMethod("KeyValue/GetTimestamp", kv.GetTimestampRequest, kv.GetTimestampResponse),
  stream: defineMethod("KeyValue/Stream", kv.RequestBatch, kv.ResponseBatch),
  getRoutes: defineMethod("KeyValue/GetRoutes", kv.GetRoutesRequest, kv.GetRoutesResponse),
  watch: defineMethod("Feed/Watch", feed.WatchRequest, feed.WatchResponse),
  listPartitions: defineMethod("Feed/ListPartitions", feed.ListPartitionsRequest, feed.ListPartitionsResponse),
  getPurge: defineMethod("Purges/GetPurge", purges.GetPurgeRequest, purges.Purge),
  listPurges: defineMethod("Purges/ListPurges", purges.ListPurgesRequest, purges.ListPurgesResponse),
  getFence: defineMethod("Purges/GetFence", purges.GetFenceRequest, kv.Fence),
  createHold: defineMethod("Purges/CreateHold", purges.CreateHoldRequest, purges.Hold),
  listHolds: defineMethod("Purges/ListHolds", purges.ListHoldsRequest, purges.ListHoldsResponse),
  releaseHold: defineMethod("Purges/ReleaseHold", purges.ReleaseHoldRequest, purges.Hold),
  createSeal: defineMethod("Purges/CreateSeal", purges.SealRequest, purges.SealResponse),
  listSeals: defineMethod("Purges/ListSeals", purges.ListSealsRequest, purges.ListSealsResponse),
  removeSeal: defineMethod("Purges/RemoveSeal", purges.SealRequest, purges.SealResponse),
  setRetention: defineMethod("Retention/SetRetention", retention.ChangeRetentionRequest, retention.ChangeRetentionResponse),
  listRetention: defineMethod("Retention/ListRetention", retention.ListRetentionRequest, retention.ListRetentionResponse),
  removeRetention: defineMethod("Retention/RemoveRetention", retention.ChangeRetentionRequest, retention.ChangeRetentionResponse),
};

export const MAX_MESSAGE_BYTES = 17 << 20;

export function encodeMessage<Message>(type: kv.MessageFns<Message>, message: Message): Uint8Array {
  const encoded = type.encode(message).finish();
  checkSize("the request", encoded.length, MAX_MESSAGE_BYTES);
  return encoded;
}
