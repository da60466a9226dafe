package api

// HeaderCluster is the cluster's id, in a router's responses to /readyz. It is absent before the first collection.
const HeaderCluster = "Feeddb-Cluster"
