version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: protoc-gen-go-grpc
    out: .
    opt: paths=source_relative
  - local: protoc-gen-go-vtproto
    out: .
    # The pool feature makes the decoder reuse the mutations in a slice's spare capacity.
    opt: [paths=source_relative, features=marshal+unmarshal+unmarshal_unsafe+size+pool, pool=github.com/wilvane/tidemark/api/tidemarkpb.WriteRequest]
