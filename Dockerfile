# This file has not been built with a container engine. docs/deployment.md says what was tested instead.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
COPY api/go.mod api/
COPY client/go.mod client/
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags='-s -w' -o /feeddb ./cmd/feeddb

FROM debian:12-slim
RUN install -d -o 10001 -g 10001 -m 0700 /var/lib/feeddb
COPY --from=build /feeddb /usr/bin/feeddb
USER 10001:10001
WORKDIR /var/lib/feeddb
VOLUME /var/lib/feeddb
EXPOSE 7100 7101
ENTRYPOINT ["feeddb"]
CMD ["server", "--config", "/etc/feeddb/feeddb.yaml"]
