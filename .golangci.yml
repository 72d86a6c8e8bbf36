version: "2"

run:
  allow-parallel-runners: true
  timeout: 10m

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - lll
    - revive
  exclusions:
    rules:
      # Tests keep long literals, such as a response body, on one line.
      - path: _test\.go$|^test/
        linters: [lll]
  settings:
    lll:
      line-length: 120
      tab-width: 1
    errcheck:
      # Terminal output and log lines have no useful error path.
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln

formatters:
  enable:
    - gofmt
    - golines
  settings:
    golines:
      max-len: 120
      tab-len: 1
      shorten-comments: false
      reformat-tags: false

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
