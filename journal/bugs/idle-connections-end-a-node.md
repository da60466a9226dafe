# Idle connections ended a node

## Symptom

With a limit of 1,024 descriptors, 1,100 idle connections made a storage node exit with `too many open files` on its log.

## Cause

Both listeners accepted until the process had no descriptor left. Pebble alone could also keep 1,000 tables open.

## Fix

Clients leave a quarter of the limit to peers and files, and peers an eighth to files, of which the store's open tables take at most half.
A listener closes a new connection at once if the lowest free descriptor is within its reserve. Counting connections instead would have
needed a hook in every close, and would have missed dialed connections and files.

## Cost

Three system calls for each accepted connection. Under a limit of 16,000 the store keeps fewer tables open.

## Test

`TestIdleConnectionsLeaveDescriptorsForFiles` in `server`.
