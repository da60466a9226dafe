# `safe-to-stop` ignored a cut link between the remaining replicas

## Found by

An independent tester (a model).

## Symptom

With the link between regions b and c cut, a node of region a was safe to stop. After its stop, its shards were stale or missing everywhere.

## Cause

The other replicas reported themselves current, but were so only through that node.

## Fix

The check makes the members of each remaining pair call each other, and the remaining voters too. A second tester (a model) added the region's routers, which must reach the other full replicas.

## Cost

One more round of calls, which takes 2 s if a link is cut. A link between two nodes of old versions is not checked.

## Test

`TestStopCheckSeesACutLinkAndAStoppingRouter`.
