# Where the time goes on 120 machines

## Questions

Do the gains of 21 machines hold on 120, with mutual TLS and with nodes of 200 GB? Does the fleet take the burst for a minute, and at which load does it break, and why?
What do faults cost at 1,000,000 rows/s, and does a rolling upgrade from 0.13.0 lose a call?
