# The development environment: micromamba create --file environment.yml --prefix DIRECTORY
channels: [conda-forge]
dependencies:
  - python=3.11
  - grpcio=1.71
  - grpcio-status=1.71
  - grpcio-tools=1.71
  - protobuf=5.29
  - types-protobuf
  - mypy=2.3
  - ruff=0.16
  - pytest=9
  - pip
  - setuptools
