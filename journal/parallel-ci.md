# Running the tests side by side

## Problem

`.ci/run` took 26 to 28 minutes on 32 cores, all in series. Packages ran one at a time because their clusters check deadlines, and a neighbour's simulation takes every core.

## Options

| Option | Result |
|---|---|
| `go test -p 8` | The packages' times summed to about 21 minutes, the longest was 141 s, and all passed in one run. But nothing keeps a simulation off a cluster's cores, so a pass would be luck |
| Fixed lists of packages for each lane | Not tried: the lists would need balancing after every new test |
| **Each test binary takes a free lane of four cores,** through `go test -exec` and a file lock | 5 min 51 s for all of `.ci/run`, in one run with installed tools, while other builds and clusters used about 20 cores |

The race detector's tests share the lanes. Linting and compiling come first, so the compiler stays off the tests' cores. No test changed.
Below eight cores there is one lane, and the script is `go test -p 1` as before. With lanes, `-exec` turns off Go's cache of results.
