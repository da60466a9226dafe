package store

import "github.com/prometheus/client_golang/prometheus"

var (
	collectionEntitiesDescriptor = prometheus.NewDesc("feeddb_collection_entities", "Indexed entities of a collection on this node.", []string{"collection"}, nil)
	collectionMemoryDescriptor   = prometheus.NewDesc("feeddb_collection_memory_bytes",
		"Memory that grows with a collection on this node: values, mapped_values, which the kernel can page out, and the indexes of its rank profiles.", []string{"collection", "part"}, nil)
)

// collectionCollector reports the size of each collection.
type collectionCollector struct{ store *Store }

func (c collectionCollector) Describe(descriptors chan<- *prometheus.Desc) {
	descriptors <- collectionEntitiesDescriptor
	descriptors <- collectionMemoryDescriptor
}

func (c collectionCollector) Collect(samples chan<- prometheus.Metric) {
	if c.store.beginCall() != nil {
		return
	}
	defer c.store.endCall()
	current := c.store.collections.Load()
	for _, definition := range current.catalog.ListCollections() {
		collectionIndex := current.indexes[definition.ID]
		samples <- prometheus.MustNewConstMetric(collectionEntitiesDescriptor, prometheus.GaugeValue, float64(collectionIndex.Len()), definition.Name)
		valueBytes, mappedBytes, rankingBytes := collectionIndex.MeasureMemory()
		for part, sizeBytes := range map[string]int{"values": valueBytes, "mapped_values": mappedBytes, "indexes": rankingBytes} {
			samples <- prometheus.MustNewConstMetric(collectionMemoryDescriptor, prometheus.GaugeValue, float64(sizeBytes), definition.Name, part)
		}
	}
}
