# From the repository's root: docker build -f deploy/Dockerfile -t floorguard .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags '-s -w' -o /floorguard ./cmd/floorguard

FROM scratch
# A worker needs the public roots for an https --backend.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /floorguard /floorguard
USER 65532:65532
ENTRYPOINT ["/floorguard"]
