name: feeddb
version: ${VERSION}
arch: ${ARCHITECTURE}
section: database
maintainer: The feeddb authors <feeddb@example.invalid>
description: Sharded, multi-region database for ranked feeds and search
depends: [passwd]
contents:
  - {src: dist/staging/feeddb, dst: /usr/bin/feeddb}
  - {src: packaging/feeddb@.service, dst: /usr/lib/systemd/system/feeddb@.service}
  - {src: dist/staging/completion.bash, dst: /usr/share/bash-completion/completions/feeddb}
  - {src: dist/staging/completion.zsh, dst: /usr/share/zsh/vendor-completions/_feeddb}
  - {src: dist/staging/completion.fish, dst: /usr/share/fish/vendor_completions.d/feeddb.fish}
  - {src: README.md, dst: /usr/share/doc/feeddb/README.md}
  - {src: CHANGELOG.md, dst: /usr/share/doc/feeddb/CHANGELOG.md}
  - {src: docs, dst: /usr/share/doc/feeddb/docs, type: tree}
  - {src: api/openapi.yaml, dst: /usr/share/doc/feeddb/api/openapi.yaml}
  - {src: monitoring/alerts.yaml, dst: /usr/share/doc/feeddb/monitoring/alerts.yaml}
  - {src: monitoring/dashboard.json, dst: /usr/share/doc/feeddb/monitoring/dashboard.json}
  - {src: monitoring/prometheus.yaml, dst: /usr/share/doc/feeddb/monitoring/prometheus.yaml}
  - {src: packaging/haproxy.cfg, dst: /usr/share/doc/feeddb/packaging/haproxy.cfg}
  - {src: packaging/nginx.conf, dst: /usr/share/doc/feeddb/packaging/nginx.conf}
  - {src: packaging/helm/feeddb, dst: /usr/share/doc/feeddb/packaging/helm/feeddb, type: tree}
  - {src: packaging/helm/restart.sh, dst: /usr/share/doc/feeddb/packaging/helm/restart.sh}
  - {dst: /etc/feeddb, type: dir}
scripts:
  postinstall: packaging/postinstall.sh
  preremove: packaging/preremove.sh
