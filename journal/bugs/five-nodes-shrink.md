# A cluster of five shrank to four voters

State: fixed

- **Found by** a model tester of the fix for [destroyed voters](destroyed-voter-remains.md).
- **Symptom.** Two disks were destroyed and one was replaced. The shards then had four voters, and after a later loss three, so two disks acknowledged
  a write.
- **Cause.** That fix removed a fifth voter if another voter had its address. But the new node had replaced the other destroyed one.
- **Fix.** A fifth voter is never removed once five nodes have run together.
- **Test.** `TestFiveVotersNeverBecomeFour`.
- **Cost.** None.
