# The Python client kept a silent connection

State: fixed

**Found** by a model tester of the clients. After its connections began to lose all packets, every call failed for minutes, also on a new
client.

**Cause.** The channels sent no pings, and shared their connections within the process.

**Fix.** They ping every 5 s, give up after 10 s more, and have their own connections. The Node.js example pings every 10 s.

**Test.** `test_silent_connection_is_replaced`.

**Cost.** One ping per endpoint every 5 s.
