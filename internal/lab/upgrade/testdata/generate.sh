#!/usr/bin/env bash
# Usage: generate.sh COMMIT [FOUNDER_COMMIT]. Builds COMMIT, and writes COMMIT.tar.gz with it.
# With the older FOUNDER_COMMIT, it writes COMMIT-beside-FOUNDER_COMMIT.tar.gz, whose op format has not been raised.
set -euo pipefail
cd "$(dirname "$0")/.."
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
for commit in "$@"; do
  mkdir "$source_directory/$commit"
  git -C "$(git rev-parse --show-toplevel)" archive "$commit" | tar -x -C "$source_directory/$commit"
  go -C "$source_directory/$commit" build -o feeddb ./cmd/feeddb
done
go test -count=1 -run TestGenerateArchive . -release-binary "$source_directory/$1/feeddb" \
  -founder-binary "${2:+$source_directory/$2/feeddb}" -archive "testdata/$1${2:+-beside-$2}.tar.gz"
