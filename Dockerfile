FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETARCH
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags "-s -w" -o /lagbound ./cmd/lagbound \
    && mkdir /empty

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /lagbound /lagbound
COPY --from=build --chown=65532:65532 /empty /data
COPY --from=build --chown=65532:65532 /empty /tmp
USER 65532:65532
# These addresses need TLS and tokens, or --insecure: see docs/operations/security.md.
ENV LAGBOUND_DATA_DIR=/data LAGBOUND_HTTP_ADDR=0.0.0.0:7400 LAGBOUND_GRPC_ADDR=0.0.0.0:7401 LAGBOUND_PEER_ADDR=0.0.0.0:7402
VOLUME /data
EXPOSE 7400 7401 7402
ENTRYPOINT ["/lagbound"]
CMD ["node"]
