# Installing the clients

## Go

The client imports two libraries, but it shared the server's `go.mod`. A program that used it listed about 80 modules, and had
its own dependencies raised to the server's versions.

| Option | Result |
|---|---|
| Keep the root module small, and move the server into a nested one | Users change nothing, but `cmd`, `internal`, `benchmarks` and `examples` all move, and every documented `go` command changes |
| One new module for the client and its types | The import path of `api` changes |
| A module each for `api` and `client` (chosen) | Import paths stay, and a program lists 4 modules. It needs two `replace` lines instead of one |

Two things had to follow. `go mod tidy` resolves the imports of a dependency's tests, so the conformance tests left `api`. And `go.work`
does not make `./...` match nested modules, as was first assumed, so `clients/golang` runs their tests.

## Python

`pip install ./clients/python` downloaded setuptools. With `--no-build-isolation` it failed in a new virtual environment, which has no
`wheel`, and from Python 3.12 no setuptools. Every existing build backend has to be downloaded, and a committed wheel goes stale.
A wheel of pure Python is a zip file with three metadata files, so `build_backend.py` writes it with the standard library.
