#!/bin/sh
# The data in /var/lib/feeddb and the files in /etc/feeddb stay.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
  systemctl stop 'feeddb@*.service'
  systemctl disable feeddb@.service
fi
