version: v2
plugins:
  - local: [go, tool, -modfile=tools/protoc/go.mod, protoc-gen-go]
    out: .
    opt: module=github.com/lagbound/lagbound
  - local: [go, tool, -modfile=tools/protoc/go.mod, protoc-gen-go-grpc]
    out: .
    opt: module=github.com/lagbound/lagbound
