# The keys are the flags of "tidemark start". See /usr/share/doc/tidemark/docs/configuration.md.
data-dir: /var/lib/tidemark
listen: 127.0.0.1:7420

# Required: the addresses of the cluster's first five nodes, the same on every node.
# For a new cluster, run "tidemark init" once when all five have started.
# join: [10.0.0.1:7420, 10.0.0.2:7420, 10.0.0.3:7420, 10.0.0.4:7420, 10.0.0.5:7420]

# Required for any other listen address: the directory of ca.crt, node.crt and node.key.
# certs-dir: /etc/tidemark/certs

# zone: eu-west/a
# memory: 32GiB
# history: 4h
# erasure-deadline: 24h
