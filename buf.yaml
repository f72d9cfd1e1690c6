version: v2
modules:
  - path: .
    excludes: [experiments, examples, tools]
