# A long first round trip lets a wrong clock move the reference ahead

State: fixed

- **Found by** a model reviewer, by reading, and reproduced in simulation.
- **Symptom.** A node restarted with its clock an hour ahead, while messages took 5 s each way. Its reference was 5 s ahead of all four peers.
- **Cause.** A long round trip only bounds a peer's time. The estimate was the point of those bounds nearest to the own clock, even when the bounds refuted that clock.
- **Fix.** A refuted clock gives way to the lower bound. The first attempt did that for any estimate above the upper bound. A good estimate can exceed it by its own
  small error after a pause of the node, and would then have fallen back by the whole pause, so the rule needs a margin of `--max-clock-offset`.
- **Effect on answers.** None: the error was at most the round trip, and no answer depends on a clock. A clock that is wrong by less than the round trip still counts until a short one corrects it.
- **Test.** `TestLongFirstRoundTripsDoNotConfirmPartOfAWrongClocksLead`.
