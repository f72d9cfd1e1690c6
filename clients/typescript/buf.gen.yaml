# scripts/generate-typescript uses this template from the repository's root.
version: v2
clean: true
inputs:
  - directory: .
    paths: [api/tidemarkpb/kv.proto, api/tidemarkpb/purges.proto, api/tidemarkpb/feed.proto, api/tidemarkpb/retention.proto]
plugins:
  - local: clients/typescript/node_modules/.bin/protoc-gen-ts_proto
    out: clients/typescript/src/generated
    strategy: all
    opt:
      - env=node
      - forceLong=bigint
      - stringEnums=true
      - enumsAsLiterals=true
      - removeEnumPrefix=true
      - useExactTypes=false
      - outputJsonMethods=false
      - outputServices=none
      - comments=false
      - annotateFilesWithVersion=false
