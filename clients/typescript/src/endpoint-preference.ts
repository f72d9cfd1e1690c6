import { randomInt } from "node:crypto";

import type { Endpoint } from "./endpoint";

/** The shortest time between two probes of the home endpoint. */
export const PROBE_INTERVAL_MS = 5000;

/** Prefers a random home endpoint while it works, so that clients stay spread over the nodes. */
export class EndpointPreference {
  readonly homeEndpoint: Endpoint;
  private selectedEndpoint: Endpoint;
  private probeTime = 0;

  constructor(endpoints: readonly Endpoint[]) {
    this.homeEndpoint = this.selectedEndpoint = endpoints[randomInt(endpoints.length)] as Endpoint;
  }

  get endpoint(): Endpoint {
    return this.selectedEndpoint;
  }

  selectEndpoint(endpoint: Endpoint): void {
    if (this.selectedEndpoint === this.homeEndpoint) {
      this.probeTime = performance.now() + PROBE_INTERVAL_MS;
    }
    this.selectedEndpoint = endpoint;
  }

  /** Returns whether the caller must probe the home endpoint now. */
  claimProbe(): boolean {
    if (this.selectedEndpoint === this.homeEndpoint || performance.now() < this.probeTime) {
      return false;
    }
    this.probeTime = performance.now() + PROBE_INTERVAL_MS;
    return true;
  }
}
