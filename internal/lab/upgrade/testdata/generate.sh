#!/usr/bin/env bash
# Usage: generate.sh COMMIT. Builds that commit, and writes COMMIT.tar.gz with it.
set -euo pipefail
cd "$(dirname "$0")/.."
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$source_directory"
go -C "$source_directory" build -o feeddb ./cmd/feeddb
go test -count=1 -run TestGenerateArchive . -release-binary "$source_directory/feeddb" -archive "testdata/$1.tar.gz"
