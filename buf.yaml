version: v2
modules:
  - path: .
    excludes: [bin, clients, experiments, tools]
breaking:
  use: [FILE]
  except: [RPC_SAME_IDEMPOTENCY_LEVEL]
