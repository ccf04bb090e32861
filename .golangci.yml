version: "2"
run:
  allow-parallel-runners: true
  build-tags: [faults, simulation]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, gocritic, intrange, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/lagbound/lagbound]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
