# Close did not end calls on holds, seals and receipts

State: fixed

**Found** by a model tester of the clients. A closed Go client released a legal hold. Text that is not UTF-8 was retried for 30 s.

Another model tester showed the same for the name of a hold.

**Cause.** The attempts did not depend on the lifetime of the client, and every unlisted error was retried.

**Fix.** `callAddress` refuses a closed client and is cancelled by `Close`. Text is validated first.

**Test.** `TestCloseEndsAndRefusesEveryCall`, over all methods, and `TestTextThatIsNotUTF8IsRefused`.

**Cost.** None known.
