# Saved indexes could carry the id of the next version

Only the executable that wrote an image may load it, because arrays have the layout of memory. The id was the hash of the file at the executable's path, read when the store opened.
A node opens its store only once it has the cluster's metadata, which can be long after its start, and installing a package restarts nothing.
A node that was upgraded in between stamped its images with the id of the new file, and the new version would have loaded them unchecked.

On Linux the node now hashes `/proc/self/exe`, which stays the running file. Other systems still use the path.

Test: `TestBuildIDIsOfTheRunningExecutableAfterItsFileIsReplaced`.
