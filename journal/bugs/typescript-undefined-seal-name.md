# TypeScript seals a span under a random name if the name is undefined

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** `seals.create(span, name)` succeeded with an undefined `name`, and `seals.remove(span, name)` was refused, so the span stayed
sealed.

**Cause:** An optional parameter does not tell an omitted argument from an undefined one.

**Fix:** `create` counts its arguments, and refuses a name of `undefined`, as the manual says. Flags such as `seal` still take `undefined` for their
default.

**Test:** "a name of undefined seals nothing" in `clients/typescript`.

**Cost:** A caller that passed `undefined` for a random name must omit the argument.
