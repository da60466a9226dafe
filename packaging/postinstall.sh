#!/bin/sh
# Running nodes are not restarted: an upgrade restarts them one at a time, as docs/deployment.md describes.
set -e
if ! getent passwd feeddb >/dev/null; then
  useradd --system --user-group --home-dir /var/lib/feeddb --shell /usr/sbin/nologin feeddb
fi
install -d -o feeddb -g feeddb -m 0700 /var/lib/feeddb
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
fi
