version: v2
modules:
  - path: .
    excludes: [bin, experiments, examples, tools]
breaking:
  use: [FILE]
  except: [RPC_SAME_IDEMPOTENCY_LEVEL]
