# Roles of 100 KB stopped the cluster

State: fixed

A model tester of the server's guards assigned a role of 4,000 spans to 2,000 users. Every node's event loop blocked, and the nodes reached 1.4 GiB.

**Cause.** The policy copied and sorted a role's spans for each user. Removing spans or users from a role was quadratic too.

**Fix.** The users of a role with more than four users and more than four spans share one set. Other roles are merged per user, so that a user of thousands of
small roles still needs one search. Sharing by distinct sets of roles would not suffice: one private role per user makes every set distinct.

**Tests.** `TestPolicySizeIsLinearInTheRoles`, which allocates 605 MB without sharing, and `TestUnionOfSetsMatchesTheirMergedSet`.

**Cost.** A check takes one search per shared role of its user; not measured.
