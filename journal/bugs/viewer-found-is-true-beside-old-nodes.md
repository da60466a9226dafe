# `viewer_found` is true for an unknown viewer during an upgrade from 0.1.0

## Found by

An independent tester of the operator's tools (a model).

## Symptom

An upgraded router answered `viewer_found: true` for a viewer that did not exist.

## Cause

Storage nodes of 0.1.0 return empty lists for an unknown viewer, as later ones do for a known viewer without elements.

## Fix

Before op format 2, the router omits the key instead of sending true, as a router of 0.1.0 does.

## Cost

Known viewers lack the key too until then.

## Test

`TestViewerFoundIsAbsentWhileANodeMayNotReportIt`.

## Since 0.4.0

This needed a node of 0.1.0. The [minimum version](../minimum-version.md) removed that cause, and the test for it.
