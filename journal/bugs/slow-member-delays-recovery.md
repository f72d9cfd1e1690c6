# A member with a slow link delayed a successor's first elections

State: fixed

**Found by:** the simulation, in seed 70038088 of 40,000 at `9c1759f`.

**How it showed:** One node was paused and one degraded, and the directory had four unverified replicas and no leader for 10 s. The trace shows that
the seed's operator had run `recover` without the paused node, and that the degraded one was the candidate. In a scripted case, one of four members
sends 18 kB/s. With 8 data shards, all had leaders after about 1 s. With 16, seven of eight seeds took 23 to 24 s, and with 40 every seed took over 48
s.

**Cause:** The first election of a shard needs the vote of every voter that is a member. The probes of unverified replicas filled the slow link, and its votes waited behind them.

**Fix:** [Probes wait for their replies](starved-voter-delays-reboot.md).

**Test:** `TestSuccessorElectsLeadersDespiteAMemberWithASlowLink` in `internal/simulation`.

**Cost:** As there.
