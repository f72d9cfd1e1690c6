import { once } from "node:events";
import net from "node:net";
import { promisify } from "node:util";

import { BinaryWriter } from "@bufbuild/protobuf/wire";
import * as grpc from "@grpc/grpc-js";

import * as kv from "../src/generated/api/tidemarkpb/kv";
import { type Method, methods } from "../src/methods";
import { cleanups } from "./cluster";

export type InjectedCode = keyof typeof kv.ErrorCode;
type Interceptor<Request, Response> = (request: Request, forwardCall: () => Promise<Response>) => Promise<Response>;

/** Rejects with the status that a node sends for code. */
export function injectFailure(code: InjectedCode, fields: Partial<kv.Error> = {}): Promise<never> {
  const error = kv.Error.encode(kv.Error.create({ code: kv.ErrorCode[code], message: "injected", ...fields })).finish();
  const metadata = new grpc.Metadata();
  metadata.set("grpc-status-details-bin", Buffer.from(new BinaryWriter().tag(3, 2).fork().tag(2, 2).bytes(error).join().finish()));
  return Promise.reject({ code: grpc.status.UNKNOWN, details: "injected", metadata });
}

/** Forwards unary calls to a node, without their metadata. It has no streams, so a client makes unary calls only. */
export class CallProxy {
  address = "";
  private readonly interceptors = new Map<string, Interceptor<unknown, unknown>>();

  static async start(target: string): Promise<CallProxy> {
    const [proxy, server, node] = [new CallProxy(), new grpc.Server(), new grpc.Client(target, grpc.credentials.createInsecure())];
    cleanups.push(() => [server.forceShutdown(), node.close()]);
    for (const { path, requestType, responseType } of Object.values(methods) as Method<unknown, unknown>[]) {
      const encodeRequest = (request: unknown): Buffer => Buffer.from(requestType.encode(request).finish());
      const encodeResponse = (response: unknown): Buffer => Buffer.from(responseType.encode(response).finish());
      const handleCall: grpc.handleUnaryCall<unknown, unknown> = ({ request }, finishCall) => {
        const forwardCall = promisify((done: grpc.requestCallback<unknown>) => {
          node.makeUnaryRequest(path, encodeRequest, responseType.decode, request, done);
        });
        (proxy.interceptors.get(path)?.(request, forwardCall) ?? forwardCall()).then((response) => finishCall(null, response), finishCall);
      };
      if (![methods.stream.path, methods.watch.path].includes(path)) {
        server.register(path, handleCall, encodeResponse, requestType.decode, "unary");
      }
    }
    const port = await promisify(server.bindAsync.bind(server))("127.0.0.1:0", grpc.ServerCredentials.createInsecure());
    proxy.address = `127.0.0.1:${port}`;
    return proxy;
  }

  interceptMethod<Request, Response>(method: Method<Request, Response>, interceptor: Interceptor<Request, Response>): void {
    this.interceptors.set(method.path, interceptor as Interceptor<unknown, unknown>);
  }

  /** Fails the next writes with codes, and forwards one for undefined and all later ones. The result collects the requests. */
  failWrites(...codes: (InjectedCode | undefined)[]): kv.WriteRequest[] {
    const requests: kv.WriteRequest[] = [];
    this.interceptMethod(methods.write, (request, forwardCall) => {
      const code = codes[requests.push(request) - 1];
      return code ? injectFailure(code) : forwardCall();
    });
    return requests;
  }
}

/** Returns the address of server, which listens until the tests of the file end. */
export async function startServer(server: net.Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  cleanups.push(() => server.close());
  return `127.0.0.1:${(server.address() as net.AddressInfo).port}`;
}

/** Forwards TCP connections. changeTarget also closes the open ones. */
export async function startConnectionProxy(target: string): Promise<{ address: string; changeTarget(address: string): void }> {
  const sockets: net.Socket[] = [];
  const server = net.createServer((caller) => {
    const node = net.connect(Number(target.split(":")[1]), "127.0.0.1");
    sockets.push(caller, node);
    caller.on("error", () => node.destroy()).pipe(node);
    node.on("error", () => caller.destroy()).pipe(caller);
  });
  const changeTarget = (address: string): void => {
    target = address;
    for (const socket of sockets) {
      socket.destroy();
    }
  };
  return { address: await startServer(server), changeTarget };
}
