import { readFileSync } from "node:fs";
import path from "node:path";
import { checkServerIdentity, createSecureContext, type PeerCertificate } from "node:tls";

import * as grpc from "@grpc/grpc-js";

import { checkOptions, checkText, viewBytes } from "./arguments";
import { createArgumentError } from "./errors";

/** The contents of ca.crt, client.USER.key and client.USER.crt, as PEM. */
export interface Credentials {
  authority: Uint8Array;
  key: Uint8Array;
  certificate: Uint8Array;
}

/** Reads the credentials of user from the files that `tidemark cert` writes. */
export function loadCredentials(certsDirectory: string, user: string): Credentials {
  const readFile = (name: string): Buffer => readFileSync(path.join(checkText("certsDirectory", certsDirectory), name));
  const name = `client.${checkText("user", user)}`;
  return { authority: readFile("ca.crt"), key: readFile(`${name}.key`), certificate: readFile(`${name}.crt`) };
}

/** @internal Accepts only a node on host. The authority may also issue certificates for other services of that host. */
export function createChannelCredentials(credentials: Credentials, host: string): grpc.ChannelCredentials {
  checkOptions(credentials, "authority", "key", "certificate");
  const [ca, key, cert] = (["authority", "key", "certificate"] as const).map((name) => viewBytes(`credentials.${name}`, credentials[name]));
  const checkNodeIdentity = (_: string, certificate: PeerCertificate): Error | undefined => {
    const name = certificate.subject?.CN;
    return name === "node"
      ? checkServerIdentity(host, certificate)
      : new Error(`certificate has the common name "${name}", expected "node"`);
  };
  try {
    // As on the nodes, an intermediate authority can be a trust anchor.
    const context = createSecureContext({ ca, key, cert, allowPartialTrustChain: true });
    return grpc.credentials.createFromSecureContext(context, { checkServerIdentity: checkNodeIdentity });
  } catch (error) {
    throw createArgumentError(`credentials is invalid: ${error}`);
  }
}
