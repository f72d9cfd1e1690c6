# Read by scripts/release, which sets the variables.
name: tidemark
arch: ${ARCHITECTURE}
version: ${VERSION}
section: database
maintainer: The Tidemark project
description: Replicated key-value store with deterministic range deletes
license: Apache-2.0
depends: [passwd]
recommends: [ca-certificates]
contents:
  - {src: "${STAGE}/tidemark", dst: /usr/bin/tidemark, expand: true}
  - {src: "${STAGE}/completion/tidemark.bash", dst: /usr/share/bash-completion/completions/tidemark, expand: true}
  - {src: "${STAGE}/completion/tidemark.zsh", dst: /usr/share/zsh/vendor-completions/_tidemark, expand: true}
  - {src: "${STAGE}/completion/tidemark.fish", dst: /usr/share/fish/vendor_completions.d/tidemark.fish, expand: true}
  - {src: packaging/tidemark.service, dst: /lib/systemd/system/tidemark.service}
  - {src: packaging/tidemark@.service, dst: /lib/systemd/system/tidemark@.service}
  - {src: packaging/tidemark.yaml, dst: /etc/tidemark/tidemark.yaml, type: config|noreplace}
  - {src: packaging/alerts.yaml, dst: /usr/share/tidemark/alerts.yaml}
  - {src: packaging/dashboard.json, dst: /usr/share/tidemark/dashboard.json}
  - {src: "api/tidemarkpb/*.proto", dst: /usr/share/tidemark/api/tidemarkpb/}
  - {src: docs, dst: /usr/share/doc/tidemark/docs, type: tree}
  - {src: journal, dst: /usr/share/doc/tidemark/journal, type: tree}
  - {src: README.md, dst: /usr/share/doc/tidemark/README.md}
  - {src: CHANGELOG.md, dst: /usr/share/doc/tidemark/CHANGELOG.md}
  - {src: LICENSE, dst: /usr/share/doc/tidemark/copyright}
scripts:
  postinstall: packaging/postinstall
  preremove: packaging/preremove
