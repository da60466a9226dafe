package api

// HeaderCluster is the cluster's id, in a router's responses to /readyz. It is drawn when the cluster is created.
const HeaderCluster = "Feeddb-Cluster"
