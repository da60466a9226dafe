module github.com/feeddb/feeddb/client

go 1.26.0

require (
	github.com/feeddb/feeddb/api v0.0.0
	github.com/go-json-experiment/json v1.27.2
	github.com/google/uuid v1.6.0
)

replace github.com/feeddb/feeddb/api => ../api
