# Nodes added after a replacement of the authority refused the cluster's tokens

## Found by

An independent tester (a model).

## Symptom

A node generated from the old deployment could not join. One from the new deployment joined, and answered 401 to every token of the cluster.

## Cause

The manual's steps generate a second deployment, with its own tokens and settings, and never merged the two.

## Fix

A fourth step moves the new authority and certificates into the original deployment, and deletes the rest.

## Cost

None.

## Test

`TestManualMovesANewAuthorityIntoTheDeployment` runs the manual's command.
