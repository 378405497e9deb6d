version: "2"

run:
  tests: true
  allow-parallel-runners: true
  timeout: 10m

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - gocritic
    - gosec
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
  settings:
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    gosec:
      excludes:
        - G104 # unchecked errors: errcheck reports these
        - G115 # integer conversions: the codec bounds its values
        - G204 # subprocess with variable arguments: devnet and the tests start binaries
        - G301 # directory permissions above 0750
        - G304 # file path in a variable: paths come from flags
        - G404 # math/rand: protocol randomness is seeded on purpose
        - G602 # slice bounds: false positives on arrays
        - G702 # taint analysis (G702 to G706) treats flags as untrusted input
        - G703
        - G704
        - G705
        - G706
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      - linters: [errcheck]
        source: 'defer .*\.Close\(\)'
      - linters: [gosec]
        path: _test\.go

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/wayfern/wayfern

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
