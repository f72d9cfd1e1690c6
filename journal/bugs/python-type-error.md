# An applied Python write raised TypeError

State: fixed

**Found** by a model tester of the clients. It happened when the answer raced with `close` or with the timeout.

**Cause.** grpcio then reports success without a message, and the client decoded `None`.

**Fix.** Both call paths treat that as a lost response, so the write is retried with its ID, or raises `OutcomeUnknownError`.

**Test.** `test_success_without_a_message_is_a_lost_response`.

**Cost.** None.
