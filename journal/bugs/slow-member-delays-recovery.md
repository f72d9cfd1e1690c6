# A member with a slow link delays a successor's first elections

State: open

- Group: Outages and crashes
- Trigger: A node that takes part in `recover` has a very slow link
- Effect: Some shards have no leader for 20 s or more
- Workaround: Repair the link, or stop that node before `recover`

**Found by:** the simulation, in seed 70038088 of 40,000 at `9c1759f`.

**How it showed:** One node was paused and one degraded, and the directory had four unverified replicas and no leader for 10 s. The trace shows that
the seed's operator had run `recover` without the paused node, and that the degraded one was the candidate. In a scripted case, one of four members
sends 18 kB/s. With 8 data shards, all had leaders after about 1 s. With 16, seven of eight seeds took 23 to 24 s, and with 40 every seed took over 48
s.

**Cause:** The first election of a shard needs the vote of every voter that is a member, so three healthy ones do not suffice. The steep rise with the
number of shards suggests that the probes of unverified replicas fill the slow link, and that its votes are then delayed or dropped; this was not
traced.

**Fix:** None was tried. Probes could back off while earlier ones are unanswered. Electing without a member would be unsafe.

**Test:** The expected failure `TestSuccessorElectsLeadersDespiteAMemberWithASlowLink` in `internal/simulation`. It does not depend on that seed.
