# One protocol for restarts and old disks

## Problem

A model-labelled review of release 0.1.0 found four ways to lose an acknowledged write within the fault model. The
simulation found the first only once it damaged two disks at the last instant of dense faults.

| Sequence | Damaged disks |
|---|---|
| A recovery candidate restarts on an old disk, repeats its term, and counts delayed votes for its longer log. | One |
| In an ordinary election, a vote is delayed. The voter and the candidate roll back and rejoin. The candidate repeats the term and counts that vote, while the old leader commits with the voter. | Two |
| An isolated recovery candidate's delayed requests collect votes from replicas that roll back in turn. | Three; at most two unrepaired |
| Corruption removes a child's log, and the manifest then loses the split. Replay recreates the child as intact. | One |

Voting rights depended on five durable records, five more fields and a ten-field recovery state, spread over `replica` and `store`.
`recover` opened a 30 s window in which any shard could accept any loss.

## Options

[An abstract model](../experiments/rejoin-model/README.md) with five voters compared the protocols.

| Option | Result |
|---|---|
| Match votes by term, as before | Loses a write after 12,838 states. |
| A nonce on recovery votes, the obvious fix | Loses one in an ordinary election, after 986,986 states. |
| A nonce on all votes | Later incarnations still vote in an old recovery election, after 8.0 million states. |
| Use the process's boot ID | Rejected: corruption recreates a replica within one process. |
| Crash vectors | Unnecessary: a committed Rejoin already blocks older candidates through Raft's log comparison. |
| Recovery with four of five votes | Loses a write. So `--recovery-timeout` was unsafe with old disks, and was [removed](bugs/known-recover-old-disk.md). |
| **Every request and reply names an incarnation; one kind of admission** | Chosen. No violation in 62, 34 and 23 million states, or in 25 million random walks. |

The random walks missed one of eight faulty variants, so the project's own check is exhaustive.

A machine that is restored with its witness loses a write after 953 states. It behaves exactly like a restarted process, so
no protocol can detect it. The fault model names it, and a witness counts only on a tmpfs.

## What the implementation added

- **No timer in a forced election.** It used to wait 500 ms for missing votes. Now the nomination lists who takes part,
  and all of them must vote.
- **A permit is that same list.** A vote ends the voter's incarnation, so the permit is single-use without any stored
  state. The cost: if its election fails, the operator must run `recover` again.
- **A permit names no generation.** The directory can know a later one than any remaining replica, which would block
  recovery permanently. It lists every voter that any reporting replica knows instead.
- **An admission can be replaced.** The winner's admission precedes the commit, so a second forced election can leave a
  log that never reaches its index.
- **A replica that is not Current forgets a leader that does not confirm its role in a round of probes.** It never
  campaigns, so it kept a dead leader, and refused the catch-up that the next election needed.

Looking for siblings of the fourth sequence found two more, each now a test that fails without its fix:

- A child that had *moved away* leaves no loss record. After the manifest lost the split, it came back Intact, and formed
  a quorum with the two voters that had missed the move. The log's removal record always outlasts the split's entry, so it
  now makes the child Unproven.
- A second loss widened the parent's recorded span again, and erased the first.

## The check of the real code

Each replica runs the real `Machine`. A rule is removed by falsifying the machine's input, so the code has no switches.
States are compared by 64-bit hash. `exhaustive_test.go` has the bounds.

| Bounds | Voters | States | With `-large-bounds` |
|---|---|---|---|
| `ordinary-election` | 5 | 863,322 | 1,267,639 |
| `recovery-of-five` | 5 | 11,028 | 2,157,140 |
| `recovery` | 3 | 21,551 | |
| `rollbacks-in-turn` | 3 | 68,663 | 267,648 |
| `partial-appends` | 3 | 158,715 | |
| `slow-probes` | 3 | 131,709 | |
| `witness` | 3 | 320,368 | 674,765 |
| `lost-split`, `move-before-split`; `split` | 3 | 6,224 and 37,227 | 241,518 |
| `known-losses` | 3 | 57,148 | |
| `permit` | 3 | 34,123 | 981,890 |
| `membership-rejoin` | 3 and a learner | 432,825 | |
| `membership-recovery` | 3 and a learner | 126,530 | 1,584,129 |
| `membership-witness`, `-permit`, `-losses` | 3 and a learner | | 4,685,839; 1,812,724; 699,109 |

| Removed rule | States until a write is lost |
|---|---|
| Recovery votes and nominations name their candidate (first sequence) | 1,088 |
| Ordinary votes name their candidate (second) | 217,044 |
| Recovery requests name their voters (third) | 127,608 |
| Losses cover children (fourth) | 802 |
| Permits name their voters | 4,026 |
| Admissions name their receiver | 17,314 |
| Admissions follow the commit | 30,256 |
| Recovery needs every voter | 7,479 |
| Recovery checks known losses | 9,005 |
| Rejoins supersede disks | 251,422 |
| The witness excludes earlier splits | 35,543 |

`ordinary-election` fixes the candidate and the two damaged replicas. Its large form lets any replica take those roles, but has no
write; with one, the search had not finished after about ten minutes.

Not covered: liveness, five voters with a membership change, the heartbeat's commit filter, and the parent's own log during a
split. The store's tests and the simulation cover those, and the host's encoding of the messages.

## Wrong guesses

- My first permit let a returning voter count toward its quorum. `membership-permit` lost a write after 527,526 states: the
  operator was shown a quorum of the new configuration, and a replica that still used the old one recovered with an old
  disk that had not been shown. The listed replicas must now be a quorum by themselves.
- I expected three voters to show every sequence. The second needs five: with three, the voter's Rejoin needs the
  candidate's acknowledgement, which its higher term prevents.
- My symmetry reduction treated a replica as unchanged after it accepted an append. Every bound passed, some with under a third
  of their states. Only a removed rule that lost no write exposed it.
- I assumed that a replica starts before its first message. The simulated loop runs posted tasks first, but the real one
  may read a socket first, and a probe then stopped the process. Thousands of seeds had passed.
- Drawing incarnations shifted every seed, and one then showed an older fault: a transfer target drops the request while
  its disk counts as stalled, and the leader refused writes until its timeout. The leader now repeats the request.

## Stalls that long seed runs found

None lost a write. Each is now a scripted scenario that fails on all ten seeds without its fix.

| Stall | Cause | Fix |
|---|---|---|
| Three voters restart after a finished move, two disks are lost, and the replaced node is gone. `recover` does not help. | A commit index was stored only with the next append, so they returned to the joint configuration. | Applying a membership change syncs the commit index. |
| Four voters are Unproven without a restart, and the fifth fails. | Probe replies from before a victory produced nominations. A voter that had just become Current accepted one, and deposed the winner. | The election's timeout outlasts becoming Current. A Current follower of a live leader queries it instead. |
| Two voters skip a split by a snapshot of the parent, and two others fail. | A child that a snapshot created was Unproven. | The node remembers the span that a snapshot took from a Current parent. The first child for each key of it starts as if the split had been applied. |

- For the first, I considered letting a permit use the logged end of a joint configuration. That is unsafe: three voters
  that do not know the joint configuration to be committed are still a quorum of the old one. The stall remains if
  all three survivors crash before that sync.
- My first version of the third let a span be used twice. An old, wide child could then split off a replica that had voted and
  moved away. The exhaustive check does not model this path; only the simulation covers it.

## The bounds and invariants of the check

Any
message can arrive late, repeatedly or never. The bounds cover old disks, moved directories, applied and skipped splits, a membership change,
recorded losses and voters that a recovery has excluded. No state may violate these invariants:

- Each term has one leadership, and each leader holds every earlier commit.
- The copies of a committed entry and the unrepaired disks are a quorum.
- No quorum confirms a leader after a later term has committed.
