#!/usr/bin/env bash
# Builds static binaries, and for Linux also .deb packages, into dist/.
# Usage: packaging/release.sh [OS/ARCHITECTURE]...
set -euo pipefail
cd "$(dirname "$0")/.."
export CGO_ENABLED=0

if [ $# -eq 0 ]; then
  set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
fi

mkdir -p dist/staging
trap 'rm -rf dist/staging' EXIT
go build -trimpath -o dist/staging/feeddb ./cmd/feeddb
read -r _ _ version _ < <(dist/staging/feeddb version)
for shell_name in bash zsh fish; do
  dist/staging/feeddb completion "$shell_name" >"dist/staging/completion.$shell_name"
done

for target in "$@"; do
  operating_system=${target%/*}
  architecture=${target#*/}
  binary="dist/feeddb_${version}_${operating_system}_${architecture}"
  GOOS=$operating_system GOARCH=$architecture go build -trimpath -ldflags='-s -w' -o "$binary" ./cmd/feeddb
  if [ "$operating_system" = linux ]; then
    cp "$binary" dist/staging/feeddb
    VERSION=$version ARCHITECTURE=$architecture \
      go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2 package --config packaging/nfpm.yaml --packager deb --target dist/
  fi
done

(cd dist && shasum -a 256 feeddb_"$version"_* | tee SHA256SUMS)
