package main

import (
	_ "embed"

	"github.com/gomodule/redigo/redis"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

//go:embed merge.lua
var mergeSource string

var mergeScript = redis.NewScript(0, mergeSource)

func (c *connection) mergeInLua(link redis.Conn, query *workload.Query) error {
	arguments := []any{query.Viewer, query.Language, query.Limit, workload.FollowBoost}
	for _, source := range listFixedSources(query) {
		arguments = append(arguments, source.key, source.boost, source.depth)
	}
	reply, err := redis.Values(mergeScript.Do(link, arguments...))
	if err != nil {
		return err
	}
	var indexes, boostEighths []int
	var items [][]byte
	if _, err := redis.Scan(reply, &indexes, &boostEighths, &items); err != nil {
		return err
	}
	c.hits = c.hits[:0]
	for position, item := range items {
		hit := packedItem(item).convertToHit(uint32(indexes[position]))
		hit.Score += float64(boostEighths[position]) / 8
		c.hits = append(c.hits, hit)
	}
	return nil
}
