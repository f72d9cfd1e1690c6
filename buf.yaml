version: v2
modules:
  - path: .
    excludes: [bin, experiments, examples, tools]
