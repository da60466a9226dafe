# The chart refused a fraction of cores from the command line

## Found by

An independent tester (a model). It was never released.

## Symptom

`helm install --set storage.cores=2.5` failed with `got string, want number`.

## Cause and fix

`--set` passes only integers as numbers. The schema now also takes a decimal fraction as a string.

## Test

`TestChartTakesAFractionOfCoresFromTheCommandLine`.
