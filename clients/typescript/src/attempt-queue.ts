import { type Attempt, Failure } from "./retry";

/** Limits how many attempts are in progress. The others wait, oldest first. */
export class AttemptQueue {
  private activeCount = 0;
  private readonly waiting = new Set<() => void>();
  private isScheduled = false;

  constructor(private readonly maxActiveCount: number) {}

  /** Returns an attempt that startAttempt begins once its turn has come. */
  addAttempt<Response>(startAttempt: () => Attempt<Response>): Attempt<Response> {
    let cancel: () => void;
    const outcome = new Promise<Response | Failure>((resolve) => {
      const start = (): void => {
        const attempt = startAttempt();
        cancel = attempt.cancel;
        this.activeCount++;
        void attempt.outcome.then(resolve).then(() => this.finishAttempt());
      };
      cancel = () => this.waiting.delete(start) && resolve(new Failure("UNAVAILABLE", "the attempt was not sent"));
      if (this.activeCount < this.maxActiveCount && this.waiting.size === 0) {
        start();
      } else {
        this.waiting.add(start);
      }
    });
    return { outcome, cancel: () => cancel() };
  }

  /** The next attempts start after the timers, which would otherwise cancel each of a burst just after it was sent. */
  private finishAttempt(): void {
    this.activeCount--;
    if (this.waiting.size > 0 && !this.isScheduled) {
      this.isScheduled = true;
      setImmediate(() => {
        this.isScheduled = false;
        for (const start of this.waiting) {
          if (this.activeCount >= this.maxActiveCount) {
            break;
          }
          this.waiting.delete(start);
          start();
        }
      });
    }
  }
}
