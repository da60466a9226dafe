# A write failed without trying a working router

## Found by

An independent tester (a model).

## Symptom

With two silent routers, a write failed after 30 s and sent nothing to a fallback. One router's untrusted certificate failed a write at once.

## Cause

Two attempts of 15 s used the whole retry timeout. A certificate error was permanent.

## Fix

After an attempt without a response, each available router that has had none gets one, even past the timeout. A certificate error moves on while another router is available.

## Cost

A write can exceed the retry timeout by one request timeout for each such router. It still takes 30 s to leave two silent ones.

## Test

`TestWriteReachesAFallback`, and two tests in `test_failures.py`.
